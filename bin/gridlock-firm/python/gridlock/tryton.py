"""Sends the open items of a company in Tryton 7.0, and books each statement there as one move."""

from __future__ import annotations

import argparse
import datetime
from collections import Counter
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any, TypeVar

from . import Error
from .ledger import Item, Setoff, Side, label, last_run, main, plain

JOURNAL = "GRIDLOCK"
_T = TypeVar("_T")
_SIDES: dict[str, Side] = {"in": "payable", "out": "receivable"}
_SIGN_OF_DEBT = {"payable": -1, "receivable": 1}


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
            self._journal = journals[0].id

    def read(self) -> tuple[int, list[Item]]:
        return self._in_a_transaction(self._read, readonly=True)

    def book(self, run: int, date: datetime.date, setoffs: list[Setoff]) -> None:
        self._in_a_transaction(lambda: self._book(run, date, setoffs))

    def _in_a_transaction(self, work: Callable[[], _T], **options: Any) -> _T:
        from trytond.backend import DatabaseOperationalError
        from trytond.exceptions import TrytonException
        from trytond.transaction import Transaction, TransactionError
        from trytond.worker import run_task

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
                raise Error("in_use", f"Tryton's database says: {error}. Try again") from error

    def _read(self) -> tuple[int, list[Item]]:
        last = self._last_run()
        invoices = self._invoices([("state", "=", "posted")])
        return last, [_item(it) for it in invoices if _can_be_set_off(it)] + self._unallocated(invoices)

    def _book(self, run: int, date: datetime.date, setoffs: list[Setoff]) -> None:
        Move = self._pool.get("account.move")
        Invoice = self._pool.get("account.invoice")
        Line = self._pool.get("account.move.line")
        Move.lock()
        if self._last_run() >= run:
            return
        move = self._new_move(date, label(run))
        lines = []
        payments = {}
        for setoff in setoffs:
            invoice = self._invoice_of(setoff)
            allocated = min(setoff.cents, max(0, _open_cents(invoice))) if invoice else 0
            if invoice and allocated:
                lines.append(self._line(move, setoff, allocated, invoice.party, invoice.account))
                payments[invoice] = [lines[-1]]
            if allocated < setoff.cents:
                party = invoice.party if invoice else self._party(setoff.counterparty)
                account = getattr(party, f"account_{setoff.side}_used")
                lines.append(self._line(move, setoff, setoff.cents - allocated, party, account))
        Line.save(lines)
        Move.post(Move.browse([move]))
        Invoice.add_payment_lines(payments)
        if settled := [it for it in Invoice.browse(list(payments)) if not _open_cents(it)]:
            Line.reconcile(*map(_open_lines, settled))
            Invoice.process(Invoice.browse(settled))

    def _search(self, model: str, domain: list[Any]) -> list[Any]:
        return list(self._pool.get(model).search(domain))

    def _invoices(self, domain: list[Any]) -> list[Any]:
        return self._search("account.invoice", [("company", "=", self._company), *domain])

    def _last_run(self) -> int:
        moves = self._search("account.move", [("company", "=", self._company), ("journal.code", "=", JOURNAL)])
        return last_run(move.description for move in moves)

    def _unallocated(self, invoices: list[Any]) -> list[Item]:
        """For each partner, by how much the lines that belong to no invoice lower its account."""
        allocated = {line for invoice in invoices for line in _open_lines(invoice)}
        currency = self._pool.get("company.company")(self._company).currency.code
        items = []
        for side in _SIDES.values():
            domain = [("account.company", "=", self._company), (f"account.type.{side}", "=", True), ("reconciliation", "=", None)]
            cents: Counter[str] = Counter()
            for line in self._search("account.move.line", domain):
                if line not in allocated and line.party and line.party.tax_identifier:
                    cents[line.party.tax_identifier.code] += _SIGN_OF_DEBT[side] * round(100 * (line.debit - line.credit))
            items += [Item(side, partner, "", sum_, currency) for partner, sum_ in cents.items() if sum_ < 0]
        return items

    def _invoice_of(self, setoff: Setoff) -> Any:
        found = self._invoices([("number", "=", setoff.ledger_id), ("state", "=", "posted")]) if setoff.ledger_id else []
        found = [it for it in found if _SIDES[it.type] == setoff.side and it.total_amount > 0 and _can_be_set_off(it)]
        if len(found) > 1:
            # Each year's numbers may start at 1.
            found = [it for it in found if (plain(_item(it).counterparty), _item(it).number) == (setoff.counterparty, setoff.number)]
        return found[0] if found else None

    def _party(self, firm_id: str) -> Any:
        for party in self._search("party.party", [("identifiers.code", "=", firm_id), ("active", "in", [True, False])]):
            return party
        raise Error("ledger", f"no party has the identifier {firm_id}, with which there was a setoff")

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
        debit = Decimal(-_SIGN_OF_DEBT[setoff.side] * cents) / 100
        return self._pool.get("account.move.line")(
            move=move,
            account=account,
            party=party if account.party_required else None,
            debit=max(debit, Decimal(0)),
            credit=max(-debit, Decimal(0)),
            description=f"Setoff of {setoff.number}",
        )


def _can_be_set_off(invoice: Any) -> bool:
    """Not if it is to be paid to somebody else, or needs a rate of exchange."""
    return bool(invoice.party.tax_identifier and not invoice.alternative_payees and invoice.currency == invoice.company.currency)


def _open_lines(invoice: Any) -> list[Any]:
    return [line for line in (*invoice.lines_to_pay, *invoice.payment_lines) if not line.reconciliation]


def _open_cents(invoice: Any) -> int:
    return _SIGN_OF_DEBT[_SIDES[invoice.type]] * int(100 * sum(line.debit - line.credit for line in _open_lines(invoice)))


def _item(invoice: Any) -> Item:
    dates = [line.maturity_date for line in invoice.lines_to_pay if line.maturity_date and not line.reconciliation]
    return Item(
        side=_SIDES[invoice.type],
        counterparty=invoice.party.tax_identifier.code,
        number=(invoice.reference if invoice.type == "in" else invoice.number) or "",
        amount_cents=int(100 * invoice.amount_to_pay),
        currency=invoice.currency.code,
        ledger_id=invoice.number,
        name=invoice.party.name or "",
        issued=invoice.invoice_date,
        due=min(dates, default=None),
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m gridlock.tryton", description=__doc__)
    parser.add_argument("-c", "--config", type=Path, required=True, help="Tryton's configuration file")
    parser.add_argument("-d", "--database", required=True)
    parser.add_argument("--company", help="its name, if the database has several")
    main(parser, lambda args: Tryton(args.config, args.database, args.company))
