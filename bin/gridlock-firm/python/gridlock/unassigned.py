"""Which invoices a payment may be for, if the ledger has it on an account of debts and with no partner."""

from __future__ import annotations

import datetime
import re
import unicodedata
from typing import NamedTuple

from .items import Item

# An order is seldom paid longer before its invoice, and last month's equal payment is further off.
_ADVANCE_DAYS = 21
# What a discount or a fee may make of an amount.
_NEAR = 0.03
# Shorter words of a name, and these, are in too many names.
_TELLING_LETTERS = 4
_LEGAL_FORMS = {"gmbh", "limited", "company", "corp", "sarl"}


class Entry(NamedTuple):
    """A payment, or with negative cents a debt."""

    cents: int
    date: datetime.date
    text: str


def may_be_paid(entries: list[Entry], invoices: list[Item], names: list[str], open_cents: set[int]) -> set[Item]:
    """The entries are all those of one account. `names` and `open_cents` are of all its partners, members or not."""
    doubted = set()
    debts = open_cents | {-it.cents for it in entries}
    is_balanced = sum(it.cents for it in entries) <= 0
    partners = [_telling_words(it) for it in names]
    clues = [(it, _telling_words(it.name), _parts(it.number)) for it in invoices]
    for payment in (it for it in entries if it.cents > 0):
        text = _parts(payment.text)
        is_explained = is_balanced or payment.cents in debts or any(it.intersection(text) for it in partners)
        for invoice, name, number in clues:
            is_likely = bool(name.intersection(text)) or abs(payment.cents - invoice.amount_cents) <= _NEAR * invoice.amount_cents
            is_named = bool(number) and f" {' '.join(number)} " in f" {' '.join(text)} "
            days_before = ((invoice.issued or payment.date) - payment.date).days
            if days_before > _ADVANCE_DAYS:
                # A bare short number may be a day or a year.
                may_be_meant = is_named and (is_likely or not re.fullmatch(r"\d{,4}", "".join(number)))
            else:
                may_be_meant = is_named or is_likely or (days_before <= 0 and not is_explained)
            if may_be_meant:
                doubted.add(invoice)
    return doubted


def _parts(text: str) -> list[str]:
    """Its runs of letters and of digits, without accents or leading zeros. `ue` may stand for `ü`."""
    letters = "".join(it for it in unicodedata.normalize("NFKD", text.casefold()) if not unicodedata.combining(it))
    return [it.lstrip("0") or "0" for it in re.findall(r"\d+|[^\W\d_]+", re.sub(r"(?<=[aou])e", "", letters))]


def _telling_words(name: str) -> set[str]:
    words = set(_parts(name)) - _LEGAL_FORMS
    return {it for it in words if len(it) >= _TELLING_LETTERS} or words
