"""A firm's side of Gridlock.

It drives the program `gridlock-firm`, which comes in the same wheel, so the two share one folder and one set of rules.
Results are that program's JSON, as dicts. Amounts are whole cents.
"""

import csv
import json
import subprocess
import tempfile
from importlib import metadata
from pathlib import Path

__all__ = ["Error", "Firm"]

_COLUMNS = ["side", "counterparty", "number", "amount", "name", "issued", "due"]


class Error(Exception):
    """A command failed. `code` stays the same between releases, and `report` has whatever was found until then."""

    def __init__(self, code, message, report=None):
        super().__init__(message)
        self.code = code
        self.report = report or {}


def _program():
    return next(file.locate() for file in metadata.files("gridlock") if file.stem == "gridlock-firm")


class Firm:
    """A firm, by its folder."""

    def __init__(self, folder):
        self.folder = Path(folder)

    def run(self, command, *paths, **options):
        """Runs any command of `gridlock-firm`. An option that is None or False is left out, and True is a bare flag."""
        given = {name.replace("_", "-"): value for name, value in options.items() if value is not None and value is not False}
        flags = [f"--{name}" if value is True else f"--{name}={value}" for name, value in given.items()]
        line = [_program(), "--json", command, f"--dir={self.folder}", *flags, "--", *map(str, paths)]
        done = subprocess.run(line, capture_output=True, encoding="utf-8")
        if not done.stdout:
            raise Error("usage", done.stderr.strip())
        report = json.loads(done.stdout)
        if done.returncode:
            raise Error(**report.pop("error"), report=report)
        return report

    def init(self, charter, id, key_file=None):
        """Makes the folder and a key. Gives the `id` and the public `key`, which the operators enrol."""
        return self.run("init", charter=charter, id=id, key=key_file)

    def send(self, invoices, booked_through=None, **options):
        """Sends the whole book, and returns once five servers have signed for it.

        Each invoice is a dict with `side` ("payable" or "receivable"), `counterparty`, `number` and `amount_cents`, and
        perhaps `name`, `issued` and `due`. `booked_through` is the last run whose setoffs those amounts show, or 0 for none.
        """
        with tempfile.TemporaryDirectory(dir=self.folder if self.folder.is_dir() else None) as scratch:
            path = Path(scratch, "invoices.csv")
            with path.open("w", newline="", encoding="utf-8") as file:
                rows = csv.DictWriter(file, _COLUMNS)
                rows.writeheader()
                rows.writerows(map(_row, invoices))
            return self.run("send", path, booked_through=booked_through, **options)

    def status(self):
        """The next cutoff, whether a book is saved, and the runs that have a statement."""
        return self.run("status")

    def statements(self, after=0):
        """Fetches and verifies the statements of the runs after this one. The oldest is first."""
        return [self.run("statement", run=run) for run in self.status()["statements"] if run > after]


def _row(invoice):
    row = dict(invoice)
    cents = row.pop("amount_cents")
    return {**row, "amount": f"{'-' if cents < 0 else ''}{abs(cents) // 100:d}.{abs(cents) % 100:02d}"}
