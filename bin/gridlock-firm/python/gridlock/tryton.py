"""Sends the open items of a company in Tryton 7.0, and books each statement there as one move."""

from __future__ import annotations

import argparse
import datetime
import re
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from . import Error
from .items import SIGN_OF_DEBT, Item, Setoff, Side, check_booking, plain, to_send
from .ledger import label, last_run, main

JOURNAL = "GRIDLOCK"
# For so many seconds other postings are waited for.
_PATIENCE = 60
_T = TypeVar("_T")
_SIDES: dict[str, Side] = {"in": "payable", "out": "receivable"}


class _BookedAlready(Exception):
    """Rolls a booking back."""


class Record(NamedTuple):
    """A move that records a run. One without setoffs says that all runs up to its own were booked by other means."""

    # Of the move, or of the one that cancels it. Ids rise with time.
    id: int
    run: int
    has_setoffs: bool
    is_cancelled: bool

    def stands_for(self, run: int) -> bool:
        return self.run == run or (self.run > run and not self.has_setoffs)


class Booked:
    """Which runs a company has booked, by the connector, by import or by its word. The connector and the module both go by it."""

    def __init__(self, pool: Any, company: int, but_for_move: int = 0) -> None:
        moves = set(pool.get("account.move").search([("company", "=", company), ("journal.code", "=", JOURNAL), ("id", "!=", but_for_move)]))
        cancelled = {move.origin: move for move in moves}
        records = [
            Record(cancelled.get(move, move).id, last_run([move.description]), any(it.debit or it.credit for it in move.lines), move in cancelled)
            for move in moves
            # The copy that cancels a move is none.
            if move.origin not in moves
        ]
        self._standing = [it for it in records if not it.is_cancelled]
        self._cancelled = [it for it in records if it.is_cancelled and it.run]
        self._pool, self._company = pool, company

    def through(self) -> int:
        """It stops before the first run whose setoffs were cancelled and have not been recorded since."""
        gaps = [it.run - 1 for it in self._cancelled if it.has_setoffs and not self.is_recorded(it.run)]
        return min([max((it.run for it in self._standing), default=0), *gaps])

    def is_recorded(self, run: int) -> bool:
        """By a move. The connector goes in order, so a later run's will do, unless one that stood for this run was cancelled."""
        standing, cancelled = ([it for it in moves if it.stands_for(run)] for moves in (self._standing, self._cancelled))
        if not cancelled:
            return any(it.run >= run for it in self._standing)
        undone = max((it.id for it in cancelled if it.has_setoffs), default=0)
        return any(it.run == run or it.id > undone for it in standing)

    def is_imported(self, run: int) -> bool:
        """That says nothing of earlier runs."""
        if not self._pool.get("ir.module").search([("name", "=", "account_statement"), ("state", "in", ["activated", "to upgrade"])]):
            return False
        domain = [("statement.company", "=", self._company), ("statement.state", "in", ["validated", "posted"]), ("number", "like", f"GL{run}-%")]
        statements = {it.statement for it in self._pool.get("account.statement.origin").search(domain) if run_of(it)}
        moves = {str(line.move) for it in statements for line in it.lines if line.move and line.amount}
        return bool(moves - {str(it.origin) for it in self._pool.get("account.move").search([("origin", "in", list(moves))])})


def run_of(origin: Any) -> int | None:
    """Of a line of an imported statement, unless it is a real bank's."""
    found = re.fullmatch(r"GL(\d+)-(\d+|END)", origin.number or "")
    return int(found[1]) if found and "Gridlock run" in (origin.description or "") else None


class Tryton:
    """It works on the database, as `trytond-cron` does, since no remote call books a whole statement at once."""

    def __init__(self, config_file: Path, database: str, company: str | None = None) -> None:
        from trytond.config import config

        # Tryton's other modules read this when they are imported.
        config.update_etc(str(config_file.resolve(strict=True)))
        from trytond.backend import DatabaseOperationalError
        from trytond.pool import Pool
        from trytond.transaction import Transaction

        self._database = database
        try:
            self._pool = Pool(database)
            self._pool.init()
        except DatabaseOperationalError as error:
            raise Error("ledger", f"Tryton's database says: {error}") from error
        with Transaction().start(database, 0, readonly=True):
            companies = self._search("company.company", [("party.name", "=", company)] if company else [])
            if len(companies) != 1:
                raise Error("ledger", f"{len(companies)} companies fit. Give the name of one as --company")
            journals = self._search("account.journal", [("code", "=", JOURNAL)])
            if not journals:
                raise Error("ledger", f"Tryton needs a general journal with the code {JOURNAL}")
            self._company = companies[0].id
            self._currency: str = companies[0].currency.code
            self._journal = journals[0].id

    def read(self) -> tuple[int, list[Item]]:
        return self._in_a_transaction(self._read, readonly=True)

    def book(self, run: int, date: datetime.date, setoffs: list[Setoff]) -> None:
        with suppress(_BookedAlready):
            self._in_a_transaction(lambda: self._book(run, date, setoffs))

    def _in_a_transaction(self, work: Callable[[], _T], **options: Any) -> _T:
        from trytond.backend import DatabaseOperationalError
        from trytond.exceptions import TrytonException
        from trytond.transaction import Transaction, TransactionError
        from trytond.worker import run_task

        deadline = time.monotonic() + _PATIENCE
        while True:
            try:
                with Transaction().start(self._database, 0, context={"company": self._company}, **options) as transaction:
                    result = work()
                while transaction.tasks:
                    run_task(self._pool, transaction.tasks.pop())
                return result
            except TransactionError as error:
                # It asks for a lock, which must be taken at the start.
                error.fix(options)
            except TrytonException as error:
                raise Error("ledger", f"Tryton says: {error}") from error
            except DatabaseOperationalError as error:
                # On PostgreSQL, Tryton does not wait for a lock. Its own server and scheduler begin again, too.
                if time.monotonic() > deadline:
                    raise Error("in_use", f"Tryton's database says: {error}. Try again") from error
                time.sleep(0.1)

    def _read(self) -> tuple[int, list[Item]]:
        last = Booked(self._pool, self._company).through()
        invoices = self._invoices([("state", "=", "posted")])
        allocated = {line for invoice in invoices for line in _open_lines(invoice)}
        others = {line: item for line, item in self._partners_lines().items() if line not in allocated}
        refunds = [item for line, item in others.items() if item.amount_cents > 0 and line.journal.type in ("cash", "statement")]
        offered = list(filter(_can_be_set_off, invoices))
        stopped = {line.account for line, side in self._open_debts() if not line.party and line not in allocated and _cents(line, side) < 0}
        items = [replace(_item(it), may_be_paid=it.account in stopped and it.total_amount > 0) for it in offered]
        for name in sorted({it.account.rec_name for it in offered if it.account in stopped}):
            cause = "it has payments with no party and on no invoice. Reconcile them"
            warnings.warn(f"the invoices on the account {name} are held back: {cause}", stacklevel=1)
        return last, to_send(items, others.values(), refunds)

    def _book(self, run: int, date: datetime.date, setoffs: list[Setoff]) -> None:
        Move = self._pool.get("account.move")
        Invoice = self._pool.get("account.invoice")
        Line = self._pool.get("account.move.line")
        # SQLite ignores this lock, and takes its own at the first write. So nothing is decided before that.
        Move.lock()
        move = self._new_move(date, label(run))
        booked = Booked(self._pool, self._company, but_for_move=move.id)
        if booked.through() >= run or (setoffs and booked.is_recorded(run)):
            raise _BookedAlready
        if booked.is_imported(run):
            setoffs = []
        before = self._partners_lines()
        # Tryton posts no move without a line.
        lines = [] if setoffs else [Line(move=move, account=self._any_account(), debit=0, credit=0)]
        payments = {}
        for setoff in setoffs:
            invoice = self._invoice_of(setoff)
            is_open = invoice and setoff.ledger_id and invoice.state == "posted" and invoice not in payments
            allocated = min(setoff.cents, max(0, _open_cents(invoice))) if is_open else 0
            party = invoice.party if invoice else self._party(setoff.counterparty)
            if allocated:
                lines.append(self._line(move, setoff, allocated, party, invoice.account))
                payments[invoice] = [lines[-1]]
            if allocated < setoff.cents:
                # On an account without parties, it would be nobody's.
                account = invoice.account if invoice and invoice.account.party_required else getattr(party, f"account_{setoff.side}_used")
                lines.append(self._line(move, setoff, setoff.cents - allocated, party, account))
        Line.save(lines)
        Move.post(Move.browse([move]))
        Invoice.remove_payment_lines([line for invoice in payments for line in _cancelled_payments(invoice)])
        Invoice.add_payment_lines(payments)
        if settled := [it for it in Invoice.browse(list(payments)) if not _open_cents(it)]:
            Line.reconcile(*map(_open_lines, settled))
            Invoice.process(Invoice.browse(settled))
        check_booking(before.values(), self._partners_lines().values(), setoffs, self._currency)

    def _search(self, model: str, domain: list[Any]) -> list[Any]:
        return list(self._pool.get(model).search(domain))

    def _invoices(self, domain: list[Any]) -> list[Any]:
        return self._search("account.invoice", [("company", "=", self._company), *domain])

    def _open_debts(self) -> Iterator[tuple[Any, Side]]:
        """The lines on payable and receivable accounts that are not reconciled."""
        for side in _SIDES.values():
            domain = [("account.company", "=", self._company), (f"account.type.{side}", "=", True), ("reconciliation", "=", None)]
            yield from ((line, side) for line in self._search("account.move.line", domain))

    def _partners_lines(self) -> dict[Any, Item]:
        """All that are not reconciled. On an account without parties, a line is its invoice's party's."""
        invoices = self._invoices([("state", "=", "posted"), ("account.party_required", "=", False)])
        parties = {line: invoice.party for invoice in invoices for line in _open_lines(invoice)}
        items = {}
        for line, side in self._open_debts():
            if (party := line.party or parties.get(line)) and (partner := firm_id_of(party)):
                items[line] = Item(side, partner, "", _cents(line, side), self._currency)
        return items

    def _invoice_of(self, setoff: Setoff) -> Any:
        """Each year's numbers may start at 1, so several may have its id."""
        number = setoff.ledger_id or setoff.former_id
        found = self._invoices([("number", "=", number), ("state", "in", ["posted", "paid"])]) if number else []
        found = [it for it in found if _SIDES[it.type] == setoff.side and it.total_amount > 0 and _can_be_set_off(it)]
        found = [it for it in found if firm_id_of(it.party) == plain(setoff.counterparty)]
        return max(found, key=lambda it: (_item(it).number == setoff.number, it.state == "posted"), default=None)

    def _party(self, firm_id: str) -> Any:
        for is_active in True, False:
            for party in self._search("party.party", [("tax_identifier", "!=", None), ("active", "=", is_active)]):
                if firm_id_of(party) == plain(firm_id):
                    return party
        raise Error("ledger", f"no party has the identifier {firm_id}, with which there was a setoff")

    def _any_account(self) -> Any:
        domain = [("company", "=", self._company), ("type", "!=", None), ("closed", "!=", True), ("party_required", "=", False)]
        return self._search("account.account", domain)[0]

    def _new_move(self, date: datetime.date, description: str) -> Any:
        """It is of today if the statement's period has been closed."""
        domain = [("company", "=", self._company), ("start_date", "<=", date), ("end_date", ">=", date), ("type", "=", "standard")]
        if not self._search("account.period", [*domain, ("state", "=", "open")]):
            date = self._pool.get("ir.date").today()
        period = self._pool.get("account.period").find(self._company, date=date)
        move = self._pool.get("account.move")(company=self._company, journal=self._journal, period=period, date=date, description=description)
        move.save()
        return move

    def _line(self, move: Any, setoff: Setoff, cents: int, party: Any, account: Any) -> Any:
        debit = Decimal(-SIGN_OF_DEBT[setoff.side] * cents) / 100
        return self._pool.get("account.move.line")(
            move=move,
            account=account,
            party=party if account.party_required else None,
            debit=max(debit, Decimal(0)),
            credit=max(-debit, Decimal(0)),
            description=f"Setoff of {setoff.number}",
        )


def firm_id_of(party: Any) -> str:
    """Its VAT id, or else its tax identifier. Tryton keeps national kinds of VAT id without their country."""
    from stdnum import vatin
    from stdnum.eu.vat import MEMBER_STATES

    for identifier in party.identifiers:
        if identifier.type == "eu_vat":
            return plain(identifier.code)
    if not (identifier := party.tax_identifier):
        return ""
    country = identifier.type[:2].upper()
    with_country = country + identifier.code.removeprefix(country)
    is_a_vat_id = country.lower() in {*MEMBER_STATES, "gb", "no"} and vatin.is_valid(with_country)
    return plain(with_country if is_a_vat_id else identifier.code)


def _can_be_set_off(invoice: Any) -> bool:
    """Not if it is to be paid to somebody else, or needs a rate of exchange. A credit note counts whoever its payee is."""
    is_assigned = invoice.alternative_payees and invoice.total_amount >= 0
    return bool(invoice.party.tax_identifier and not is_assigned and invoice.currency == invoice.company.currency)


def _open_lines(invoice: Any) -> list[Any]:
    return [line for line in (*invoice.lines_to_pay, *invoice.payment_lines) if not line.reconciliation]


def _cancelled_payments(invoice: Any) -> list[Any]:
    """Tryton counts them against the invoice's amount, and would refuse a payment in their place."""
    return [it for it in invoice.payment_lines if it.reconciliation and any(other.origin == it for other in it.reconciliation.lines)]


def _cents(line: Any, side: Side) -> int:
    """A debt is positive."""
    return SIGN_OF_DEBT[side] * int(round(100 * (line.debit - line.credit)))


def _open_cents(invoice: Any) -> int:
    return sum(_cents(line, _SIDES[invoice.type]) for line in _open_lines(invoice))


def _first_unpaid(invoice: Any, lines: list[Any]) -> datetime.date | None:
    """Payments and setoffs that are not reconciled go to the earliest instalments."""
    left = _open_cents(invoice)
    first = None
    for line in sorted((it for it in lines if it.maturity_date), key=lambda it: it.maturity_date, reverse=True):
        first = line.maturity_date
        left -= _cents(line, _SIDES[invoice.type])
        if left <= 0:
            break
    return first


def _ordered_cents(lines: list[Any]) -> int:
    """Tryton takes a payment off a bill from its draft on, although its file has yet to go through `pay`."""
    payments = (it for line in lines for it in getattr(line, "payments", ()))
    return int(100 * sum(it.amount for it in payments if it.state not in ("succeeded", "failed")))


def _means(lines: list[Any]) -> str:
    """The flags of the module `account_payment`."""
    flags = {"payment_direct_debit": "direct debit", "payment_blocked": "payment blocked"}
    return next((words for flag, words in flags.items() if any(getattr(line, flag, False) for line in lines)), "transfer")


def _item(invoice: Any) -> Item:
    lines = [line for line in invoice.lines_to_pay if not line.reconciliation]
    dates = [line.maturity_date for line in lines if line.maturity_date]
    cents = int(100 * invoice.amount_to_pay)
    ordered = _ordered_cents(lines) if invoice.type == "in" and invoice.total_amount > 0 else 0
    return Item(
        side=_SIDES[invoice.type],
        counterparty=firm_id_of(invoice.party),
        number=(invoice.reference if invoice.type == "in" else invoice.number) or "",
        amount_cents=min(cents + ordered, _open_cents(invoice)) if ordered else cents,
        currency=invoice.currency.code,
        ledger_id=invoice.number,
        name=invoice.party.name or "",
        issued=invoice.invoice_date,
        due=_first_unpaid(invoice, lines),
        instalments=tuple(dates),
        is_ordered=bool(ordered),
        means=_means(lines),
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m gridlock.tryton", description=__doc__)
    parser.add_argument("-c", "--config", type=Path, required=True, help="Tryton's configuration file")
    parser.add_argument("-d", "--database", required=True)
    parser.add_argument("--company", help="its name, if the database has several")
    main(parser, lambda args: Tryton(args.config, args.database, args.company))
