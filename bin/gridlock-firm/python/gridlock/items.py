"""A ledger's open items, and what follows from them: what to offer, where a setoff belongs, and whether it may be booked.

It does no I/O, and is the same for every ledger.
"""

from __future__ import annotations

import datetime
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Literal

from . import Error

Side = Literal["payable", "receivable"]
Json = dict[str, Any]
# A debit is positive.
SIGN_OF_DEBT = {"payable": -1, "receivable": 1}
# For so many days a list is offered, and by default a bill drops out so many before it is due.
_OFFER_DAYS = 30
_DROP_OUT_DAYS = 7
# The national variants of a VAT id that the program's statements respell.
_VARIANTS = {r"GR(\d{9})": r"EL\1", r"BE(\d{9})": r"BE0\1", r"(NO\d{9})MVA": r"\1", r"(CHE\d{9})(MWST|TVA|IVA)": r"\1"}


@dataclass(frozen=True)
class Item:
    """What is open on an invoice. A negative amount is a credit or a payment that is not allocated.

    Give each of those by itself, and never less a debt. `instalments` are the due dates of an invoice that has several,
    and `due` is then the first that is unpaid. A credit that `may_be_spent` on a debt which is not given shows no refund.
    One that `may_be_paid` holds back its whole account. One that `is_ordered` has a payment under way, which only a proposal pays.
    No payment run pays one with a `means` other than a transfer, such as "direct debit", until it comes with "transfer".
    """

    side: Side
    counterparty: str
    number: str
    amount_cents: int
    currency: str
    ledger_id: str = ""
    name: str = ""
    issued: datetime.date | None = None
    due: datetime.date | None = None
    instalments: tuple[datetime.date, ...] = ()
    may_be_paid: bool = False
    is_ordered: bool = False
    means: str = ""
    may_be_spent: bool = False


@dataclass(frozen=True)
class Setoff:
    """A payment to enter. It has no `ledger_id` if its invoice is no longer open.

    `former_id` is then the id that the invoice was sent with, which the ledger may have given to another since.
    """

    side: Side
    counterparty: str
    number: str
    cents: int
    ledger_id: str | None
    former_id: str | None = None
    currency: str = ""


def plain(firm_id: str) -> str:
    """An id as statements spell it."""
    text = "".join(filter(str.isalnum, firm_id)).upper()
    for variant, usual in _VARIANTS.items():
        if found := re.fullmatch(variant, text):
            return found.expand(usual)
    return text


def to_send(invoices: Iterable[Item], other_lines: Iterable[Item], refunds: Iterable[Item] = ()) -> list[Item]:
    """A debt that is no posted invoice is not offered, and so it must not hide a payment either. Money that went back does cancel one.

    The `refunds` are among the `other_lines`.
    """
    lines = list(other_lines)
    balances, credits = _sums(lines), _sums([*(it for it in lines if it.amount_cents < 0), *refunds])
    loose = [
        Item(side, partner, "", cents, currency, may_be_spent=cents < balances[side, partner, currency])
        for (side, partner, currency), cents in credits.items()
        if cents < 0
    ]
    return [*invoices, *loose]


def _sums(items: Iterable[Item]) -> Counter[tuple[Side, str, str]]:
    sums: Counter[tuple[Side, str, str]] = Counter()
    for item in items:
        sums[item.side, item.counterparty, item.currency] += item.amount_cents
    return sums


def due_date(item: Item, today: datetime.date, drop_out_days: int) -> datetime.date | None:
    """The one date by which a bill with instalments both drops out around each of them, and is due once any is.

    That is the nearest that may still be paid on time, but no later than today if one is overdue.
    """
    pending = [it for it in item.instalments if (today - it).days < max(drop_out_days, 1)]
    nearest = min(pending, key=lambda it: abs(it - today), default=item.due)
    first = item.due or min(item.instalments, default=None)
    if not (first and nearest and first <= today < nearest and item.side == "payable"):
        return nearest
    return first if (nearest - today).days > _OFFER_DAYS + max(drop_out_days, _DROP_OUT_DAYS) else today


def check_booking(before: Iterable[Item], after: Iterable[Item], setoffs: Iterable[Setoff], currency: str) -> None:
    """Raises unless each partner's balance has fallen by just its setoffs. It takes all open lines, of any kind."""
    surplus: Counter[tuple[Side, str, str]] = Counter()
    for sign, items in (1, after), (-1, before):
        for item in items:
            surplus[item.side, plain(item.counterparty), item.currency] += sign * item.amount_cents
    for setoff in setoffs:
        surplus[setoff.side, plain(setoff.counterparty), setoff.currency or currency] += setoff.cents
    for (side, partner, unit), cents in surplus.items():
        if cents:
            raise Error("ledger", f"the {side}s in {unit} with {partner} would not fall by just their setoffs, so nothing was booked")


class Accounts:
    """The open items of one moment, by the names that statements have for them."""

    def __init__(self, items: Iterable[Item], contacts: Mapping[str, str | None]) -> None:
        redirected = {plain(written): plain(member) for written, member in contacts.items() if member}
        self._by_partner: dict[tuple[Side, str], list[Item]] = defaultdict(list)
        self._by_number: dict[tuple[Side, str, str], Item] = {}
        self._by_id: dict[tuple[Side, str], list[tuple[str, Item]]] = defaultdict(list)
        self._credits: dict[tuple[Side, str], list[int]] = defaultdict(list)
        for item in items:
            written = plain(item.counterparty)
            partner = redirected.get(written, written)
            self._by_partner[item.side, partner].append(item)
            if item.amount_cents > 0:
                self._by_number[item.side, partner, item.number] = item
                self._by_id[item.side, item.ledger_id].append((partner, item))
            else:
                self._credits[item.side, partner].append(-item.amount_cents)

    def setoffs(self, statement: Json) -> list[Setoff]:
        """With the ledger's own spelling of ids and numbers, where it is known."""
        setoffs = []
        for row in _rows(statement):
            side = row["side"]
            if invoice := self._invoice(row):
                setoff = Setoff(side, plain(invoice.counterparty), invoice.number, row["setoff_cents"], invoice.ledger_id, None, statement["currency"])
            else:
                partner = next((plain(it.counterparty) for it in self._by_partner[side, row["counterparty"]]), row["counterparty"])
                setoff = Setoff(side, partner, row["number"], row["setoff_cents"], None, row.get("ledger_id"), statement["currency"])
            setoffs.append(setoff)
        return setoffs

    def may_show_all(self, statement: Json) -> bool:
        """Whether each invoice has fallen by its setoff or more, or its partner has credits that make up for that."""
        credits = Counter({account: sum(cents) for account, cents in self._credits.items()})
        for row in _rows(statement):
            credits[row["side"], row["counterparty"]] -= max(0, row["setoff_cents"] - self._fall(row))
        return all(cents >= 0 for cents in credits.values())

    def shows(self, statement: Json) -> bool:
        """Whether it may show all, and each invoice that was set off in part is there. One that is missing may have been lost."""
        return self.may_show_all(statement) and all(self._invoice(row) for row in _rows(statement) if row["remainder_cents"])

    def may_show_some(self, statement: Json) -> bool:
        """Whether it may show all, or has a fall or a credit of just one setoff."""
        return self.may_show_all(statement) or any(
            row["setoff_cents"] in (self._fall(row), *self._credits[row["side"], row["counterparty"]]) for row in _rows(statement)
        )

    def _fall(self, row: Json) -> int:
        invoice = self._invoice(row)
        return max(0, int(row["open_cents"]) - (invoice.amount_cents if invoice else 0))

    def _invoice(self, row: Json) -> Item | None:
        """Its number or its partner's id may have been corrected. An id alone proves nothing, since ledgers use ids again."""
        if invoice := self._by_number.get((row["side"], row["counterparty"], row["number"])):
            return invoice
        for partner, item in self._by_id[row["side"], row["ledger_id"]] if row.get("ledger_id") else []:
            is_renamed = bool(item.name) and (item.name, item.number) == (row["name"], row["number"])
            if (partner == row["counterparty"] or is_renamed) and str(item.issued or "") == row["issued"]:
                return item
        return None


def _rows(statement: Json) -> list[Json]:
    return [row for row in statement["invoices"] if row["setoff_cents"]]
