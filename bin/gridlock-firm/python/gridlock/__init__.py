"""A firm's side of Gridlock.

It drives the program `gridlock-firm`, which comes in the same wheel, so the two share one folder and one set of rules.
Results are that program's JSON, as dicts. Amounts are whole cents.
"""

from __future__ import annotations

import csv
import datetime
import inspect
import json
import os
import subprocess
import tempfile
import warnings
from collections.abc import Iterable, Iterator, Mapping
from importlib import metadata
from pathlib import Path
from typing import Any

__all__ = ["Error", "Firm", "clients", "verify_notice"]

_COLUMNS = ["side", "counterparty", "number", "amount", "name", "issued", "due", "currency", "ledger_id", "status", "means"]
_WARNINGS = {
    "refunds": "more was settled with some firms than was owed",
    "is_from_elsewhere": "the newest book was sent from another computer, or by a thief of the key",
    "was_from_elsewhere": "the book before was sent from another computer, or by a thief of the key",
    "restore": "the servers were put back from old copies, and no longer have all that they signed for",
    "has_a_second_result": "a run was computed again after a restore, so book the difference yourself",
    "is_a_fresh_start": "the last book was under an earlier key or unreadable, so only its restrictions were kept",
    "dropped_unsaved_changes": "changes that were not saved were dropped, and must be repeated",
    "has_unsaved_changes": "some changes are not saved yet",
    "has_unsent_files": "the inbox or the watched files have changes that are not saved",
    "setoffs": "a run has or may have set off some of these invoices",
    "unreadable_runs": "a thief's book has made some statements unreadable",
    "held_back": "some invoices were held back",
    "is_suspended": "the operators have suspended this firm",
    "has_expired": "the book has expired",
    "was_ended": "a cut in its quota has ended the book",
    "is_ending": "the book's last run has closed",
    "abandoned": "the operators have abandoned a run",
    "incomplete": "this sum of erased statements may lack some setoffs",
}


class Error(Exception):
    """A command failed. `code` stays the same between releases, and `report` has whatever was found until then."""

    def __init__(self, code, message, report=None):
        super().__init__(message)
        self.code = code
        self.report = report or {}


def _program():
    return next(file.locate() for file in metadata.files("gridlock") if file.stem == "gridlock-firm")


def _warn(text: str) -> None:
    """Warns at the caller's line, each time. `warnings.warn` would show a text only once in a process."""
    frames = inspect.stack(0)
    caller = next((frame for frame in frames if frame.filename != __file__), frames[0])
    warnings.warn_explicit(text, UserWarning, caller.filename, caller.lineno, module=__name__)


def _line(command, paths, options):
    given = {name.replace("_", "-"): value for name, value in options.items() if value is not None and value is not False}
    flags = [f"--{name}" if value is True else f"--{name}={value}" for name, values in given.items() for value in (values if isinstance(values, list) else [values])]
    return [_program(), "--json", *command.split(), *flags, "--", *map(str, paths)]


def _run(command, paths, options):
    done = subprocess.run(_line(command, paths, options), capture_output=True, encoding="utf-8")
    if not done.stdout:
        raise Error("usage", done.stderr.strip())
    report = json.loads(done.stdout)
    if done.returncode:
        error = report.pop("error")
        # A confirmation answers for each of these.
        lines = [error["message"], *(doubt["message"] for doubt in report.get("doubts", []))]
        raise Error(error["code"], "\n".join(lines), report)
    fields = {**report.get("standing", {}), **report} if isinstance(report, dict) else {}
    for field, text in _WARNINGS.items():
        if fields.get(field):
            _warn(f"{text}: see `{field}` in the result of `{command}`")
    return report


def verify_notice(charter, file):
    """What a notice of setoff proves. It needs no firm and no network, and raises `bad_notice` if it is not genuine."""
    return _run("verify-notice", [file], dict(charter=charter))


def clients(
    *folders: str | os.PathLike[str],
    send: bool = False,
    booked_through: int | None = None,
    pay_due_by: datetime.date | str | None = None,
    exceptions: Iterable[str] = (),
    share: str | None = None,
) -> dict[str, Any]:
    """An office's day: sends each client's inbox, says what all but the `exceptions` have booked, and makes their payment runs.

    It raises `some_clients_failed`, with the same report, once the other clients are done.
    """
    options = {"send": send, "booked_through": booked_through, "pay_due_by": pay_due_by, "except": list(exceptions), "share": share}
    report: dict[str, Any] = _run("clients", folders, options)
    return report


class Firm:
    """A firm, by its folder."""

    def __init__(self, folder):
        self.folder = Path(folder)

    def run(self, command, *paths, **options):
        """Runs any command of `gridlock-firm`. An option that is None or False is left out, and True is a bare flag."""
        return _run(command, paths, dict(dir=self.folder, **options))

    def init(self, charter, id, key_file=None):
        """Makes the folder and a key. Gives the `id` and the public `key`, which the operators enrol."""
        return self.run("init", charter=charter, id=id, key=key_file)

    def send(self, invoices, booked_through=None, **options):
        """Sends the whole book, and returns once five servers have signed for it.

        Each invoice is a dict with `side` ("payable" or "receivable"), `counterparty`, `number` and `amount_cents`, and
        perhaps `name`, `issued`, `due`, `currency` and `ledger_id`. `booked_through` is the last run whose setoffs those amounts show, or 0 for none.
        They replace all earlier ones, from whichever folder, and count for 30 days. A negative amount is a credit.
        The result names those that are `held_back`, and any `refunds`.
        """
        return self._run_on_rows("send", invoices, booked_through=booked_through, **options)

    def pay(self, bills: Iterable[Mapping[str, Any]], booked_through: int | None = None) -> dict[str, Any]:
        """Takes bills out for good, and says what is left to pay. It waits for five receipts and for every closed run.

        Each bill is a dict with `counterparty`, `number` and the `amount_cents` that your accounts have as open.
        `booked_through` is the last run whose setoffs those amounts show, or 0 for none.
        The result has `bills`, each with its `counterparty`, `number` and `pay_cents`, and their sum as `pay_cents`.
        It raises `no_figure` if any has none. The error's `report` then has the `bills`, of which those have a `code`.
        """
        return self._run_on_rows("pay", ({"side": "payable", **bill} for bill in bills), booked_through=booked_through)

    def payment_run(
        self,
        out: str | os.PathLike[str],
        *files: str | os.PathLike[str],
        due_by: datetime.date | str | None = None,
        booked_through: int | None = None,
        from_account: str | None = None,
        new_account: str | None = None,
        again: str | None = None,
    ) -> dict[str, Any]:
        """Takes bills out as `pay` does, and writes the file that is safe to give to the bank: `.xml` (pain.001) or `.csv`.

        The bills are those of a ledger's proposal or of a table, or all that are `due_by` a day. No amount is in two
        payment runs, and the same call gives the same file. The result has the `payment_run`'s number, its `bills`, and
        what was `left_out`. It raises `nothing_to_pay` rather than write an empty file. After `repeated_transfer`,
        `again` says which of those are to be paid all the same: "none", "all", or their numbers, such as "2,5".
        """
        options = {"out": out, "due_by": due_by, "booked_through": booked_through, "from": from_account, "new_account": new_account}
        report: dict[str, Any] = self.run("pay", *files, again=again, **options)
        if any(it["code"] not in ("set_off", "credited") for it in report["left_out"]):
            _warn("some bills are not paid by this file: see `left_out` in the result of `payment_run`")
        return report

    def cancel_payment_run(self, number: int) -> dict[str, Any]:
        """Says that the bank has not carried out that payment run, and never will. The next one can take its bills."""
        return self.run("pay", cancel=number)

    def cash(self) -> dict[str, Any] | None:
        """The `fund`, `deposit_cents` and `accept_up_to_cents` of the firm's account with a fund, if it has one."""
        account: dict[str, Any] | None = self.run("cash")["cash"]
        return account

    def join_fund(self, fund: str, accept_up_to_cents: int, balance_cents: int | None = None, posted_through: int | None = None) -> dict[str, Any]:
        """Uses a fund, changes the limit, or takes over the balance that the fund shows. Like the next three, it moves no money."""
        balance = None if balance_cents is None else _amount(balance_cents)
        return self.run("cash join", fund, accept_up_to=_amount(accept_up_to_cents), balance=balance, posted_through=posted_through)

    def pay_in(self, cents: int) -> dict[str, Any]:
        """Says that this much has been transferred to the fund."""
        return self.run("cash pay-in", _amount(cents))

    def pay_out(self, cents: int | None = None) -> dict[str, Any]:
        """Takes this much of the deposit out of the runs, or all. Then ask the fund for the result's `ask_for_cents`."""
        return self.run("cash pay-out", *[] if cents is None else [_amount(cents)])

    def leave_fund(self) -> dict[str, Any]:
        """Stops using the fund."""
        return self.run("cash leave")

    def fund(
        self,
        accounts: str | os.PathLike[str],
        posted_through: int,
        postings: str | os.PathLike[str],
        balances: str | os.PathLike[str] | None = None,
        totals: str | os.PathLike[str] | None = None,
        restate: bool = False,
    ) -> dict[str, Any]:
        """A fund's day: lists its users' deposits, and writes what to post and what is released. If it raises, pay nothing out."""
        return self.run("fund", accounts, posted_through=posted_through, postings=postings, balances=balances, totals=totals, restate=restate)

    def confirm(
        self, counterparty: str | None = None, number: str | None = None, open_cents: int | None = None, side: str | None = None
    ) -> dict[str, Any]:
        """Says that the invoices which wait are open: all of them, one firm's, or one. The result lists those `confirmed`.

        Only a person who has looked should say so. With its `number`, an invoice comes back even after `pay`.
        """
        amount = None if open_cents is None else _amount(open_cents)
        return self.run("confirm", all=counterparty is None, counterparty=counterparty, number=number, open=amount, side=side)

    def _run_on_rows(self, command: str, invoices: Iterable[Mapping[str, Any]], **options: Any) -> dict[str, Any]:
        with tempfile.TemporaryDirectory(dir=self.folder if self.folder.is_dir() else None) as scratch:
            path = Path(scratch, "invoices.csv")
            with path.open("w", newline="", encoding="utf-8") as file:
                rows = csv.DictWriter(file, _COLUMNS)
                rows.writeheader()
                rows.writerows(map(_row, invoices))
            return self.run(command, path, **options)

    def status(self):
        """The next cutoff, whether all `is_saved`, what needs `attention`, the `closed_runs`, those `to_book`, and the runs that have a statement."""
        return self.run("status")

    def statements(self, after=0):
        """Fetches and verifies the statements of the runs after this one. The oldest is first.

        It raises `partly_booked`, with the statement as its report, rather than give a sum that covers that run too.
        """
        try:
            status = self.status()
        except Error as error:
            # One server is enough for a statement.
            if error.code != "servers_unreachable" or "statements" not in (status := self.run("statement")):
                raise
            _warn("fewer than five servers agree, so there may be newer statements")
        if (lost := status.get("standing", {}).get("incomplete_through") or 0) > after:
            _warn(f"setoffs up to run {lost} may be missing: agree the open amounts with your partners")
        statements = [self.run("statement", run=run) for run in status["statements"] if run > after]
        for statement in statements:
            if 0 < (statement.get("summed_from") or 0) <= after:
                message = f"runs {statement['summed_from']} to {statement['run']} come as one sum, and you have booked some of them"
                raise Error("partly_booked", f"{message}. Book what brings each invoice to its remainder, and go on from there", statement)
        return statements

    def month(self, month: str, file: str | os.PathLike[str] | None = None) -> dict[str, Any]:
        """The `statements` of a month such as "2027-01", totals by `partners`, and what may be `missing`. Or it writes them to a `.csv`."""
        report: dict[str, Any] = self.run("statement", month=month, out=file)
        for sentence in report["missing"]:
            _warn(sentence)
        return report

    def choose(self, book_stands_days=None, drop_out_days=None, tell_partners=None, bills_due_within: int | str | None = None):
        """For how long invoices take part, and whether partners are told of them. None keeps a choice, and "off" ends a limit."""
        tell = None if tell_partners is None else "yes" if tell_partners else "no"
        return self.run("choose", book_stands_days=book_stands_days, drop_out_days=drop_out_days, tell_partners=tell, bills_due_within=bills_due_within)

    def pay_day(self, counterparty, number, date, side=None):
        """Says when an invoice will be paid, so that it drops out before. None takes that back. Give `side` if both firms have used the number."""
        return self.run("pay-day", *[date] if date else [], counterparty=counterparty, number=number, side=side, forget=not date)

    def notice(self, counterparty, file, run=None):
        """Writes a notice of one run's setoffs with one firm, by default of the latest that had any."""
        return self.run("notice", counterparty=counterparty, out=file, run=run)

    def watch(self, *files, **options):
        """Sends the files whenever they change, until the loop is left. Yields each `event`: "saved", "setoff" or "problem".

        A setoff counts as handled once the loop asks for the next event. So the one at which it is left comes again, and
        nothing is sent until a loop has gone past it. Other events come once, and "saved" is always of this call.
        A sum of erased statements that covers a handled run, and is not the same again, is the problem `partly_booked`, with the `statement`.
        """
        outbox, handled = self.folder / "outbox", self.folder / "handled.json"
        for event in _events_in(outbox, handled):
            if event["event"] != "saved":
                yield event
                continue
            for matter in event.get("attention", []):
                if matter["code"] in ("dropped", "from_elsewhere", "second_result"):
                    yield dict(event="problem", error=matter)
            event.setdefault("left_out", []).extend(it["message"] for it in event.get("findings", []) if it["code"] in ("amended", "contradicted", "correction"))
            if lacking := {name: event[name] for name in ("held_back", "left_out") if event.get(name)}:
                message = "\n".join([it["message"] for it in event["held_back"]] + event.get("left_out", []))
                yield dict(event="problem", error=dict(code=next(iter(lacking)), message=message), **lacking)
        with subprocess.Popen(_line("watch", files, dict(dir=self.folder, outbox=outbox, **options)), stdout=subprocess.PIPE, encoding="utf-8") as watcher:
            try:
                for report in map(json.loads, watcher.stdout):
                    yield from _events_in(outbox, handled)
                    if "event" not in report:
                        raise Error(**report.pop("error"), report=report)
                if watcher.wait():
                    raise Error("usage", "watch did not start: see its message")
            finally:
                watcher.terminate()


def _events_in(outbox, handled):
    for path in sorted(outbox.glob("*.json"), key=lambda path: int(path.stem)):
        event = json.loads(path.read_bytes())
        if event["event"] == "setoff":
            yield from _unless_handled(event, handled)
            path.unlink()
        else:
            path.unlink()
            yield event


def _unless_handled(setoff: dict, note: Path) -> Iterator[dict]:
    """A program that was ended just after it told of a run tells of it again. So the last run handled is noted, with its sum."""
    last = json.loads(note.read_bytes()) if note.exists() else dict(run=0, setoff_cents=0)
    this = dict(run=setoff["run"], setoff_cents=setoff["payables"]["setoff_cents"])
    if this == last or this["run"] < last["run"]:
        return
    if (setoff.get("summed_from") or this["run"]) <= last["run"]:
        message = f"the statement of run {this['run']} covers setoffs that you have handled. Book what brings each invoice to its remainder"
        yield dict(event="problem", error=dict(code="partly_booked", message=message), statement=setoff)
    else:
        yield setoff
    with note.with_suffix(".partial").open("w") as file:
        json.dump(this, file)
        file.flush()
        os.fsync(file.fileno())
    os.replace(file.name, note)


def _row(invoice):
    row = dict(invoice)
    cents = row.pop("amount_cents")
    return {**row, "amount": _amount(cents)}


def _amount(cents: int) -> str:
    return f"{'-' if cents < 0 else ''}{abs(cents) // 100:d}.{abs(cents) % 100:02d}"
