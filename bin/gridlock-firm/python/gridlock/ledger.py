"""What all connectors share: send a ledger's open items, and book each statement in it once.

The ledger itself records what is booked, in the same transaction as the payments. So no crash can part the two.
"""

from __future__ import annotations

import argparse
import datetime
import json
import os
import re
import sys
import tempfile
import warnings
from collections.abc import Callable, Iterable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, Literal, Protocol

from . import Error, Firm

__all__ = ["Item", "Ledger", "Setoff", "Side", "label", "last_run", "main", "plain", "sync"]

Side = Literal["payable", "receivable"]
_Json = dict[str, Any]
_NOTE = "ledger.json"


@dataclass(frozen=True)
class Item:
    """What is open on an invoice. A negative amount is a credit or a payment that is not allocated."""

    side: Side
    counterparty: str
    number: str
    amount_cents: int
    currency: str
    ledger_id: str = ""
    name: str = ""
    issued: datetime.date | None = None
    due: datetime.date | None = None


@dataclass(frozen=True)
class Setoff:
    """A payment to enter. It has no `ledger_id` if its invoice is no longer open."""

    side: Side
    counterparty: str
    number: str
    cents: int
    ledger_id: str | None


class Ledger(Protocol):
    """One firm's accounts."""

    def read(self) -> tuple[int, list[Item]]:
        """The last run that is booked, or 0, and all that is open. Both are of one moment."""

    def book(self, run: int, date: datetime.date, setoffs: list[Setoff]) -> None:
        """Enters all of them and records the run, or does nothing at all. So too if that run or a later one is booked.

        What exceeds an invoice goes to the partner's account, unallocated.
        """


def label(run: int) -> str:
    """The text by which a ledger records a run."""
    return f"Gridlock run {run}"


def last_run(texts: Iterable[str | None]) -> int:
    """The highest run that one of them is the `label` of, or 0."""
    found = (re.fullmatch(r"Gridlock run (\d+)", text or "") for text in texts)
    return max((int(it[1]) for it in found if it), default=0)


def plain(firm_id: str) -> str:
    """An id without its spaces and punctuation."""
    return "".join(filter(str.isalnum, firm_id)).upper()


def sync(firm: Firm, ledger: Ledger, booked_through: int | None = None) -> _Json:
    """Sends, and then books. Gives the `saved` book, the runs that it has `booked`, and `problems` for a person.

    `booked_through` is the last run that was booked by other means, and is remembered.
    """
    note = firm.folder / _NOTE
    recorded, items = ledger.read()
    stated = _read_note(note) if booked_through is None else booked_through
    through = max(recorded, stated or 0)
    if stated is None and (unknown := _with_setoffs(firm, through)):
        runs = ", ".join(str(statement["run"]) for statement in unknown)
        message = f"the ledger has no record of these runs, which may have been booked by hand: {runs}"
        raise Error("say_what_is_booked", f"{message}. Give the last that was, or 0, as --booked-through")
    if booked_through and booked_through > max(firm.status()["statements"], default=0):
        raise Error("not_published", f"there is no statement of run {booked_through} or later")
    if booked_through is not None or stated is None:
        _write_note(note, stated or 0)

    # Booking takes time only if there was a setoff, so it comes after the last word with the servers.
    report: _Json = {"saved": None, "booked": [], "problems": []}
    try:
        sent = _send(firm, items, through)
        report["saved"] = sent.get("saved")
        report["problems"] += _problems(sent, items)
    except Error as error:
        report["problems"].append({"code": error.code, "message": str(error)})
    try:
        for statement in _with_setoffs(firm, through):
            run = statement["run"]
            if statement.get("incomplete"):
                raise Error("incomplete", f"the statement of run {run} may lack some setoffs. Book it by hand, and give --booked-through {run}")
            ledger.book(run, datetime.date.fromisoformat(statement["date"]), _setoffs(statement, items))
            report["booked"].append(run)
    except Error as error:
        report["problems"].append({"code": error.code, "message": str(error)})
    return report


def _read_note(note: Path) -> int | None:
    if not note.exists():
        return None
    try:
        stored = json.loads(note.read_bytes())
        if stored["version"] != 1:
            raise Error("file", f"{note} was written by another release. Upgrade this package")
        return int(stored["booked_through"])
    except (KeyError, TypeError, ValueError) as error:
        raise Error("file", f"{note} is damaged. Give --booked-through again") from error


def _write_note(note: Path, booked_through: int) -> None:
    with tempfile.NamedTemporaryFile("w", dir=note.parent, delete=False) as file:
        json.dump({"version": 1, "booked_through": booked_through}, file)
        file.flush()
        os.fsync(file.fileno())
    os.replace(file.name, note)


def _with_setoffs(firm: Firm, after: int) -> list[_Json]:
    return [it for it in firm.statements(after) if any(row["setoff_cents"] for row in it["invoices"])]


def _send(firm: Firm, items: list[Item], booked_through: int) -> _Json:
    # With this row, a list without invoices is not taken for a mistake.
    mark = Item("payable", "Gridlock", label(booked_through), 0, "")
    # One bad row must not keep paid invoices in the book. It takes part again once it is mended.
    return dict(firm.send(map(asdict, [*items, mark]), booked_through, despite_errors=True))


def _problems(sent: _Json, items: list[Item]) -> list[_Json]:
    problems = [{"code": it["code"], "message": it["message"]} for it in sent.get("held_back", [])]
    problems += [{"code": "refund", "message": it["message"]} for it in sent.get("refunds", [])]
    item_in_line = dict(enumerate(items, start=2))
    for finding in sent.get("findings", []):
        if finding["severity"] == "error":
            item = item_in_line.get(finding["line"])
            subject = f"{item.number or item.ledger_id} with {item.counterparty} is left out: " if item else ""
            problems.append({"code": finding["code"], "message": subject + finding["message"]})
    return problems


def _setoffs(statement: _Json, items: list[Item]) -> list[Setoff]:
    invoices = [it for it in items if it.amount_cents > 0]
    by_number = {(it.side, plain(it.counterparty), it.number): it for it in invoices}
    by_id = {(it.side, it.ledger_id): it for it in invoices}
    setoffs = []
    for row in statement["invoices"]:
        if row["setoff_cents"]:
            key = (row["side"], row["counterparty"], row["number"])
            item = by_number.get(key) or by_id.get((row["side"], row.get("ledger_id")))
            # The program may have respelt one of the two. If both differ, the ledger has used the id again.
            if item and plain(item.counterparty) != row["counterparty"] and item.number != row["number"]:
                item = None
            setoffs.append(Setoff(*key, row["setoff_cents"], item.ledger_id if item else None))
    return setoffs


def main(parser: argparse.ArgumentParser, connect: Callable[[argparse.Namespace], Ledger]) -> None:
    """A connector's command line. It exits with 1 if a person is needed."""
    parser.add_argument("--dir", type=Path, default="firm", help="the firm's folder (default: firm)")
    parser.add_argument("--booked-through", type=int, metavar="RUN", help="the last run that was booked by hand, or 0. It is remembered")
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    args = parser.parse_args()
    report: _Json = {"saved": None, "booked": [], "problems": []}
    with warnings.catch_warnings(record=True) as caught:
        try:
            if not args.dir.is_dir():
                raise Error("no_firm", f"there is no firm in {args.dir}: give --dir, or run `gridlock-firm init`")
            report = sync(Firm(args.dir), connect(args), args.booked_through)
        except Error as error:
            report["problems"].append({"code": error.code, "message": str(error)})
        except OSError as error:
            report["problems"].append({"code": "file", "message": str(error)})
    ours = {str(it.message) for it in caught if Path(it.filename).parent == Path(__file__).parent and it.category is UserWarning}
    untold = sorted(it for it in ours if "`held_back`" not in it and "`refunds`" not in it)
    report["problems"] += [{"code": "warning", "message": it} for it in untold]
    if args.json:
        print(json.dumps(report))
    else:
        if report["saved"]:
            print(f"Saved for run {report['saved']['run']}.")
        for run in report["booked"]:
            print(f"Booked run {run}.")
        for problem in report["problems"]:
            print(f"Gridlock needs your attention: {problem['message']}", file=sys.stderr)
    sys.exit(bool(report["problems"]))
