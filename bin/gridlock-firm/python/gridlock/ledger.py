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
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path
from typing import Protocol

from . import Error, Firm
from .items import Accounts, Item, Json, Setoff, Side, due_date, plain

__all__ = ["Item", "Ledger", "Setoff", "Side", "label", "last_run", "main", "plain", "sync"]

_NOTE = "ledger.json"
# What the program says of a ledger that may show a run of which it was not told.
_ECHOES_OF_THE_QUESTION = {"may_be_booked", "shortfall", "refund"}
# The program takes a credit that is marked as paid off what is offered, and draws no refund from its account.
_STATUSES = {"may_be_paid": "may be paid", "is_ordered": "payment ordered", "may_be_spent": "paid"}


class Ledger(Protocol):
    """One firm's accounts."""

    def read(self) -> tuple[int, list[Item]]:
        """The last run that is booked, or 0, and all that is open. Both are of one moment."""

    def book(self, run: int, date: datetime.date, setoffs: list[Setoff]) -> None:
        """Enters all of them and records the run, or does nothing at all. So too if that run or a later one is booked.

        What exceeds an invoice goes to the partner's account, unallocated. A run that was booked by other means has no setoffs.
        """


def label(run: int) -> str:
    """The text by which a ledger records a run."""
    return f"Gridlock run {run}"


def last_run(texts: Iterable[str | None]) -> int:
    """The highest run that one of them is the `label` of, or 0."""
    found = (re.fullmatch(r"Gridlock run (\d+)", text or "") for text in texts)
    return max((int(it[1]) for it in found if it), default=0)


def sync(firm: Firm, ledger: Ledger, booked_through: int | None = None, as_stated: bool = False) -> Json:
    """Sends, and then books. Gives the `saved` book, the runs that it has `booked`, `problems` for a person, and `notes`.

    `booked_through` is the last run that was booked by other means, and is recorded in the ledger.
    `as_stated` says that the ledger is up to date, as it does for `Firm.send`.
    """
    report = _empty_report()
    note = firm.folder / _NOTE
    recorded, items = ledger.read()
    if booked_through is not None:
        if booked_through > recorded and booked_through > max(firm.status()["statements"], default=0):
            raise Error("not_published", f"there is no statement of run {booked_through} or later")
        _write_note(note, booked_through)
    answer, is_handed_over = _read_note(note)
    through = max(recorded, booked_through or 0)
    # An answer that the ledger has had and lacks now was taken back. The amounts that raised the question do not settle it.
    if answer and not is_handed_over:
        if answer <= recorded:
            _write_note(note, answer, is_handed_over=True)
        elif answer > through and _still_shows(firm, items, through, answer):
            through = answer

    # Booking takes time only if there was a setoff, so it comes after the last word with the servers.
    with _reported(report):
        _send(firm, items, through, as_stated, report)
    with _reported(report):
        statements = _with_setoffs(firm, through)
        if through > recorded:
            _hand_over(through, ledger, note)
        is_answered = booked_through == through
        is_known = answer is not None and answer <= through
        last, items = ledger.read() if statements else (through, items)
        for statement in statements:
            run = statement["run"]
            if last >= run:
                continue
            if any(row.get("is_cash") for row in statement["invoices"]):
                message = f"run {run} has moved your deposit with a fund, for which this connector has no account"
                raise Error("cash", f"{message}. Book it by hand, and give --booked-through {run}")
            accounts = Accounts(items, firm.run("contact"))
            if is_answered:
                # One number cannot say that a later run is booked and an earlier one is not.
                is_in_doubt = statement is not statements[0] and accounts.shows(statement)
            else:
                is_in_doubt = not is_known or accounts.may_show_some(statement)
            if is_in_doubt:
                report["problems"] = [it for it in report["problems"] if it["code"] not in _ECHOES_OF_THE_QUESTION]
                runs = ", ".join(str(it["run"]) for it in statements if it["run"] >= run)
                message = f"the ledger has no record of these runs, which may have been booked by hand: {runs}"
                raise Error("say_what_is_booked", f"{message}. Give the last up to which all were, or else {last}, as --booked-through")
            if statement.get("incomplete"):
                raise Error("incomplete", f"the statement of run {run} may lack some setoffs. Book it by hand, and give --booked-through {run}")
            ledger.book(run, datetime.date.fromisoformat(statement["date"]), accounts.setoffs(statement))
            before, (last, items) = items, ledger.read()
            # One that the ledger finds imported is only recorded.
            if set(items) != set(before):
                report["booked"].append(run)
        if answer is None:
            _write_note(note, 0)
    return report


def _hand_over(answer: int, ledger: Ledger, note: Path) -> None:
    """Has the ledger record it. The note is written first, so a kill can only have the question asked again."""
    _write_note(note, answer, is_handed_over=True)
    try:
        ledger.book(answer, datetime.date.today(), [])
    except Error:
        _write_note(note, answer)
        raise


def _still_shows(firm: Firm, items: list[Item], recorded: int, answer: int) -> bool:
    """Whether the amounts bear out an answer that has yet to reach the ledger. A restored backup's do not."""
    try:
        statements = _with_setoffs(firm, recorded)
    except Error:
        return False
    accounts = Accounts(items, firm.run("contact"))
    return all(accounts.shows(it) for it in statements if it["run"] <= answer)


def _empty_report() -> Json:
    return {"saved": None, "booked": [], "problems": [], "notes": []}


@contextmanager
def _reported(report: Json) -> Iterator[None]:
    try:
        yield
    except Error as error:
        report["problems"].append({"code": error.code, "message": str(error)})


def _read_note(note: Path) -> tuple[int | None, bool]:
    """The last answer, and whether the ledger has had it."""
    if not note.exists():
        return None, False
    try:
        stored = json.loads(note.read_bytes())
        if stored["version"] != 1:
            raise Error("file", f"{note} was written by another release. Upgrade this package")
        return int(stored["booked_through"]), bool(stored.get("is_handed_over"))
    except (KeyError, TypeError, ValueError) as error:
        raise Error("file", f"{note} is damaged. Give --booked-through again") from error


def _write_note(note: Path, booked_through: int, is_handed_over: bool = False) -> None:
    with tempfile.NamedTemporaryFile("w", dir=note.parent, delete=False) as file:
        json.dump({"version": 1, "booked_through": booked_through, "is_handed_over": is_handed_over}, file)
        file.flush()
        os.fsync(file.fileno())
    os.replace(file.name, note)


def _with_setoffs(firm: Firm, after: int) -> list[Json]:
    return [it for it in firm.statements(after) if any(row["setoff_cents"] for row in it["invoices"])]


def _send(firm: Firm, items: list[Item], booked_through: int, as_stated: bool, report: Json) -> None:
    # This asks the servers, so it is done whatever the items are.
    drop_out_days = firm.choose()["choices"]["days_before_paying"] or 0
    today = datetime.date.today()
    # With this row, a list without invoices is not taken for a mistake, nor an unchanged one for a copy.
    mark = Item("payable", "Gridlock", label(booked_through), 0, "", name=f"Gridlock {datetime.datetime.now()}")
    rows = [{**asdict(it), "due": due_date(it, today, drop_out_days)} for it in [*items, mark]]
    for row in rows:
        del row["instalments"]
        statuses = [status for field, status in _STATUSES.items() if row.pop(field)]
        row["status"] = next(iter(statuses), "")
    # One bad row must not keep paid invoices in the book. It takes part again once it is mended.
    sent = firm.send(rows, booked_through, despite_errors=True, as_stated=as_stated)
    report["saved"] = sent.get("saved")
    # The ledger has said why.
    told = {("does_not_add_up", it.side, plain(it.counterparty)) for it in items if it.may_be_paid}
    ordered = {(plain(it.counterparty), it.number) for it in items if it.is_ordered}
    for held in sent.get("held_back", []):
        if (held["code"], held["invoice"]["side"].lower(), held["invoice"]["counterparty"]) not in told:
            # A bill is in the ledger until its payment is entered.
            is_paid = held["code"] == "paid" or (held["invoice"]["counterparty"], held["invoice"]["number"]) in ordered
            report["notes" if is_paid else "problems"].append({"code": held["code"], "message": held["message"]})
    report["problems"] += [{"code": "refund", "message": it["message"]} for it in sent.get("refunds", [])]
    item_in_line = dict(enumerate(items, start=2))
    for finding in sent.get("findings", []):
        if finding["severity"] == "note":
            continue
        item = item_in_line.get(finding["line"]) if finding["severity"] == "error" else None
        subject = f"{item.number or item.ledger_id} with {item.counterparty} is left out: " if item else ""
        # Every firm has partners that are no members, and debts that the cooperative cannot clear.
        is_ordinary = finding["severity"] == "left_out" or finding["code"] == "partner_not_enrolled"
        report["notes" if is_ordinary else "problems"].append({"code": finding["code"], "message": subject + finding["message"]})


def main(parser: argparse.ArgumentParser, connect: Callable[[argparse.Namespace], Ledger]) -> None:
    """A connector's command line. It exits with 1 if a person is needed."""
    parser.add_argument("--dir", type=Path, default="firm", help="the firm's folder (default: firm)")
    parser.add_argument("--booked-through", type=int, metavar="RUN", help="the last run that was booked by hand, or 0. Give it once")
    parser.add_argument("--as-stated", action="store_true", help="say that the ledger is up to date, for invoices that came back")
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    args = parser.parse_args()
    report = _empty_report()
    with warnings.catch_warnings(record=True) as caught:
        try:
            if not args.dir.is_dir():
                raise Error("no_firm", f"there is no firm in {args.dir}: give --dir, or run `gridlock-firm init`")
            report = sync(Firm(args.dir), connect(args), args.booked_through, args.as_stated)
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
        for note in report["notes"]:
            print(f"Note: {note['message']}")
        for problem in report["problems"]:
            print(f"Gridlock needs your attention: {problem['message']}", file=sys.stderr)
    sys.exit(bool(report["problems"]))
