"""Sends the open items of a GnuCash file, and books each statement there as payments through a clearing account."""

from __future__ import annotations

import argparse
import ctypes
import datetime
import fcntl
import os
import re
import shutil
import tempfile
import time
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen
from typing import Any

import gnucash
from gnucash import _gnucash_core_c
from gnucash import gnucash_business as business
from gnucash import gnucash_core_c as core

from . import Error
from .items import SIGN_OF_DEBT, Item, Setoff, Side, check_booking, plain, to_send
from .ledger import label, last_run, main

ACCOUNT = "Gridlock"
_SIDES: dict[int, Side] = {gnucash.ACCT_TYPE_PAYABLE: "payable", gnucash.ACCT_TYPE_RECEIVABLE: "receivable"}
_PARTNERS = {"payable": ("gncVendor", business.Vendor), "receivable": ("gncCustomer", business.Customer)}
# Makes the file unless it is there, says so, and removes it when its input ends.
_HOLD_LOCK = 'trap "" HUP INT TERM PIPE; set -C; : >"$1" || exit; echo; read -r _; rm -f -- "$1"'


@dataclass(frozen=True)
class _Lot:
    """An invoice with its payments, or a payment that is not allocated. Nothing is open on one that is settled."""

    item: Item
    partner: Any
    account: Any
    invoice: Any


class GnuCash:
    """GnuCash only ever opens a copy. Killed, it would leave its lock behind, or be between two versions of the file."""

    def __init__(self, file: Path) -> None:
        self._file = file.resolve(strict=True)
        with self._file.open("rb") as start:
            if start.read(6) == b"SQLite":
                raise Error("ledger", f"{file} is a database, in which GnuCash cannot book a statement at once. Save it as XML")

    def read(self) -> tuple[int, list[Item]]:
        with tempfile.TemporaryDirectory() as scratch, self._open_copy(Path(scratch, "copy")) as session:
            lots = [it for it in _lots(session.book) if it.item.amount_cents]
            invoices = [it.item for it in lots if it.invoice]
            others = [it.item for it in lots if not it.invoice]
            stopped = _stopped_sides(session.book)
            invoices = [replace(it, may_be_paid=it.side in stopped and it.amount_cents > 0) for it in invoices]
            for side in sorted({it.side for it in invoices if it.may_be_paid}):
                warnings.warn(f"all {side}s are held back: {stopped[side]}", stacklevel=1)
            return _last_run(session.book), to_send(invoices, others)

    def book(self, run: int, date: datetime.date, setoffs: list[Setoff]) -> None:
        with self._lock() as (folder, scratch):
            copy = scratch / "copy"
            with self._open_copy(copy) as session:
                if _last_run(session.book) >= run:
                    return
                _book(session.book, label(run), datetime.datetime.combine(date, datetime.time(12)), setoffs)
                session.save()
            shutil.copyfile(self._file, scratch / "backup")
            self._put(scratch / "backup", self._name_of_a_backup(), folder)
            self._put(copy, self._file, folder)

    def _name_of_a_backup(self) -> Path:
        """As GnuCash names its own, so that it clears ours away with them. It cannot save in a second whose name is taken."""
        while (name := Path(f"{self._file}.{time.strftime('%Y%m%d%H%M%S', time.localtime(time.time() - 1))}.gnucash")).exists():
            time.sleep(1)
        return name

    def _put(self, new: Path, target: Path, folder: int) -> None:
        """Moves it there for good, with the owner and the mode of the accounts."""
        original = self._file.stat()
        with suppress(PermissionError):
            os.chown(new, -1, original.st_gid)
            os.chown(new, original.st_uid, -1)
        shutil.copymode(self._file, new)
        with new.open("rb") as saved:
            os.fsync(saved.fileno())
        os.replace(new, target)
        os.fsync(folder)

    @contextmanager
    def _open_copy(self, copy: Path) -> Iterator[Any]:
        shutil.copyfile(self._file, copy)
        try:
            session = gnucash.Session(f"xml://{copy}")
            try:
                yield session
            finally:
                session.end()
                session.destroy()
        except gnucash.GnuCashBackendException as error:
            raise Error("ledger", f"GnuCash cannot work on {self._file}: {error}") from error

    @contextmanager
    def _lock(self) -> Iterator[tuple[int, Path]]:
        """Takes GnuCash's lock, and gives the file's folder and an empty one within it.

        "Open Anyway" leaves a lock as it is, so none that is found may be taken for a dead one. Ours is therefore held by a
        process that outlives a killed connector just long enough to remove it. Connectors take turns by a lock on the folder.
        """
        scratch = self._file.with_name(f".{self._file.name}.gridlock")
        folder = os.open(self._file.parent, os.O_RDONLY)
        try:
            fcntl.flock(folder, fcntl.LOCK_EX)
            shutil.rmtree(scratch, ignore_errors=True)
            scratch.mkdir(mode=0o700)
            line = ["sh", "-c", _HOLD_LOCK, "sh", f"{self._file}.LCK"]
            with Popen(line, stdin=PIPE, stdout=PIPE, stderr=DEVNULL, pass_fds=[folder], start_new_session=True) as holder:
                if not (holder.stdout and holder.stdout.readline()):
                    message = f"there are setoffs to book, but {self._file} is open in GnuCash, or was not closed"
                    raise Error("in_use", f"{message}. Close it, or open and close it, and run this again")
                yield folder, scratch
        finally:
            shutil.rmtree(scratch, ignore_errors=True)
            os.close(folder)


def _accounts(book: Any, *types: int) -> list[Any]:
    return [it for it in book.get_root_account().get_descendants() if it.GetType() in types]


def _currency(account: Any) -> str:
    return str(account.GetCommodity().get_mnemonic())


def _cents(amount: Any) -> int:
    return int(100 * amount.num() // amount.denom())


def _clearing_accounts(book: Any) -> list[Any]:
    if found := [it for it in _accounts(book, gnucash.ACCT_TYPE_BANK) if it.GetName() == ACCOUNT]:
        return found
    raise Error("ledger", f"GnuCash needs an account of the type Bank with the name {ACCOUNT}")


def _last_run(book: Any) -> int:
    """People enter a run's name too, since statements give it. So a payment is a record only with the connector's mark.

    Earlier releases set none, and gave each payment a number. Those count until there is one with the mark.
    """
    splits = [split for account in _clearing_accounts(book) for split in account.GetSplitList()]
    marked = [it for it in splits if it.GetParent().GetNotes() == _mark(it.GetMemo())]
    payments = marked or [it for it in splits if it.GetParent().GetNum()]
    answers = [it for it in splits if not _cents(it.GetAmount())]
    return last_run(it.GetMemo() for it in [*payments, *answers])


def _mark(memo: str) -> str:
    """The notes of each transaction that the connector enters."""
    return f"The connector has booked {memo}"


def _partners(book: Any, side: Side) -> list[Any]:
    """Those with a VAT id."""
    kind, wrapper = _PARTNERS[side]
    query = gnucash.Query()
    query.search_for(kind)
    query.set_book(book)
    found = [wrapper(instance=it) for it in query.run()]
    query.destroy()
    return list(filter(_firm_id, found))


def _firm_id(partner: Any) -> str:
    """GnuCash has no field for it."""
    found = re.search(r"^\s*VAT ID:(.+)$", partner.GetNotes() or "", re.IGNORECASE | re.MULTILINE)
    return plain(found[1]) if found else ""


def _owner_of(lot: Any) -> int:
    """The address of its customer or vendor. The bindings give the owner of an invoice, but not of a payment."""
    engine = ctypes.CDLL(_gnucash_core_c.__file__)

    def call(name: str, *pointers: int) -> int:
        function = engine[name]
        function.restype = ctypes.c_void_p
        return function(*map(ctypes.c_void_p, pointers)) or 0

    owner = call("gncOwnerNew")
    call("gncOwnerGetOwnerFromLot", int(lot.instance), owner)
    partner = call("gncOwnerGetEndOwner", owner)
    address = call("gncOwnerGetCustomer", partner) or call("gncOwnerGetVendor", partner)
    call("gncOwnerFree", owner)
    return address


def _lots(book: Any) -> Iterator[_Lot]:
    """Those of partners with a VAT id."""
    for account in _accounts(book, *_SIDES):
        side = _SIDES[account.GetType()]
        partners = {int(it.instance): it for it in _partners(book, side)}
        currency = _currency(account)
        for lot in (gnucash.GncLot(instance=it) for it in core.xaccAccountGetLotList(account.instance)):
            cents = SIGN_OF_DEBT[side] * _cents(lot.get_balance())
            if invoice := lot.GetInvoiceFromLot():
                owner = invoice.GetOwner()
                owner = owner.GetOwner() if isinstance(owner, business.Job) else owner
                if partner := partners.get(int(owner.instance)):
                    yield _Lot(_item(invoice, partner, side, cents, currency), partner, account, invoice)
            elif partner := partners.get(_owner_of(lot)):
                yield _Lot(Item(side, _firm_id(partner), "", cents, currency), partner, account, None)


def _stopped_sides(book: Any) -> dict[Side, str]:
    """Each with its cause. A payment that was entered in a register has no partner, so it may be for any invoice."""
    stopped = {}
    for account in _accounts(book, *_SIDES):
        side = _SIDES[account.GetType()]
        entries = [it for it in account.GetSplitList() if not _is_explained(it) and not _is_a_setoff(it)]
        if payments := [it for it in entries if SIGN_OF_DEBT[side] * _cents(it.GetAmount()) < 0]:
            last = f"{abs(_cents(payments[-1].GetAmount())) / 100:,.2f} on {payments[-1].GetParent().GetDate().date()}"
            cause = f"the account {account.GetName()} has payments on no invoice ({len(payments)}, the last of {last})"
            stopped[side] = f"{cause}. Use Assign as payment on each. Put any that is for no invoice into one lot with its debt, or into another type of account"
    return stopped


def _is_explained(split: Any) -> bool:
    """A payment and a debt of one amount need not belong together, unless somebody has put them into one lot."""
    lot = split.GetLot() and gnucash.GncLot(instance=split.GetLot())
    return bool(lot and (lot.GetInvoiceFromLot() or _owner_of(lot) or not _cents(lot.get_balance())))


def _is_a_setoff(split: Any) -> bool:
    """Only if it names a run, and all that it moves goes through the clearing account."""
    transaction = split.GetParent()
    splits = transaction.GetSplitList()
    others = [it.GetAccount() for it in splits if it.GetAccount().GetType() not in _SIDES]
    texts = [transaction.GetNotes(), transaction.GetDescription(), *(it.GetMemo() for it in splits)]
    names_a_run = any((it or "").startswith("Gridlock run ") for it in texts)
    return names_a_run and bool(others) and all(it.GetType() == gnucash.ACCT_TYPE_BANK and it.GetName() == ACCOUNT for it in others)


def _item(invoice: Any, partner: Any, side: Side, cents: int, currency: str) -> Item:
    return Item(
        side=side,
        counterparty=_firm_id(partner),
        number=(invoice.GetBillingID() if side == "payable" else "") or invoice.GetID(),
        amount_cents=cents,
        currency=currency,
        ledger_id=invoice.GetPostedTxn().GetGUID().to_string(),
        name=partner.GetName(),
        issued=invoice.GetDatePosted().date(),
        due=invoice.GetDateDue().date(),
    )


def _book(book: Any, memo: str, noon: datetime.datetime, setoffs: list[Setoff]) -> None:
    currencies = {it.currency for it in setoffs if it.currency}
    usable = [it for it in _clearing_accounts(book) if not it.GetPlaceholder() and currencies <= {_currency(it)}]
    if len(usable) != 1:
        raise Error("ledger", f"GnuCash needs just one account of the type Bank with the name {ACCOUNT}, in the cooperative's currency")
    clearing = usable[0]
    if setoffs and _is_imported(clearing, memo, noon.date(), setoffs):
        setoffs = []
    before = list(_lots(book))
    earlier = {it.GetGUID().to_string() for it in clearing.GetSplitList()}
    lots = [it for it in before if it.item.currency == _currency(clearing)]
    by_id = {it.item.ledger_id: it for it in lots if it.invoice}
    by_partner = {(it.item.side, it.item.counterparty): it for it in sorted(lots, key=lambda it: it.item.issued or datetime.date.min)}
    for setoff in setoffs:
        account = (setoff.side, setoff.counterparty)
        lot = by_id.get(setoff.ledger_id or setoff.former_id or "")
        if lot and (lot.item.side, lot.item.counterparty) == account:
            _pay(setoff, lot.partner, lot.account, lot.invoice if lot.item.amount_cents > 0 else None, clearing, noon, memo)
        elif lot := by_partner.get(account):
            _pay(setoff, lot.partner, lot.account, None, clearing, noon, memo)
        else:
            _pay(setoff, *_first_dealing(book, setoff, _currency(clearing)), None, clearing, noon, memo)
    if not setoffs:
        _record(book, clearing, noon, memo)
    for split in [it for it in clearing.GetSplitList() if it.GetGUID().to_string() not in earlier]:
        split.GetParent().SetNotes(_mark(memo))
    check_booking((it.item for it in before), (it.item for it in _lots(book)), setoffs, _currency(clearing))


def _is_imported(clearing: Any, memo: str, date: datetime.date, setoffs: list[Setoff]) -> bool:
    """Raises if that cannot be told. A register's entry is on no invoice, so the open amounts do not show it."""
    imported = 0
    for split in clearing.GetSplitList():
        transaction = split.GetParent()
        # Other firms choose numbers and names, so only the first such text counts.
        texts = filter(None, [split.GetMemo(), transaction.GetNotes(), transaction.GetDescription()])
        is_of_the_run = next((it for it in texts if it.startswith("Gridlock run ")), "").partition(", ")[0] == memo
        are_assigned = [bool(it.GetLot()) for it in transaction.GetSplitList() if it.GetAccount().GetType() in _SIDES]
        is_recent = transaction.GetDate().date() >= date - datetime.timedelta(days=1)
        if (is_recent and not all(are_assigned)) or (is_of_the_run and not any(are_assigned)):
            cause = f"the account {ACCOUNT} has an entry on no invoice, so {memo} may have been booked by hand"
            raise Error("say_what_is_booked", f"{cause}. Use Assign as payment on it, or delete it")
        imported += is_of_the_run * abs(_cents(split.GetAmount()))
    if 0 < imported < sum(it.cents for it in setoffs):
        raise Error("say_what_is_booked", f"the account {ACCOUNT} has a part of {memo}. Book the rest, and give that run as --booked-through")
    return imported > 0


def _first_dealing(book: Any, setoff: Setoff, currency: str) -> tuple[Any, Any]:
    """The partner and the account, if the file has nothing of that partner's, as after a restore."""
    partners = [it for it in _partners(book, setoff.side) if _firm_id(it) == setoff.counterparty]
    if not partners:
        raise Error("ledger", f"no partner has the VAT id {setoff.counterparty}, with which there was a setoff")
    accounts = [it for it in _accounts(book, *_SIDES) if _SIDES[it.GetType()] == setoff.side]
    accounts = [it for it in accounts if _currency(it) == currency and not it.GetPlaceholder()]
    if len(accounts) != 1:
        raise Error("ledger", f"invoice {setoff.number} with {setoff.counterparty} had a setoff, and is in no account. Post it again")
    return max(partners, key=lambda it: it.GetCurrency().get_mnemonic() == currency), accounts[0]


def _pay(setoff: Setoff, partner: Any, account: Any, invoice: Any, clearing: Any, noon: datetime.datetime, memo: str) -> None:
    amount = gnucash.GncNumeric(SIGN_OF_DEBT[setoff.side] * setoff.cents, 100)
    rate = gnucash.GncNumeric(1)
    # GnuCash pays in the partner's currency, which need not be that of its older invoices.
    usual = partner.GetCurrency()
    partner.SetCurrency(account.GetCommodity())
    if invoice:
        invoice.ApplyPayment(None, clearing, amount, rate, noon, memo, setoff.number)
    else:
        objects = (it.instance for it in (account, clearing, amount, rate))
        core.gncOwnerCreatePaymentLotSecs(partner.instance, None, *objects, noon, memo, setoff.number)
    partner.SetCurrency(usual)


def _record(book: Any, clearing: Any, noon: datetime.datetime, memo: str) -> None:
    """A transaction without an amount, for a run that was booked by other means."""
    transaction = gnucash.Transaction(book)
    transaction.BeginEdit()
    transaction.SetCurrency(clearing.GetCommodity())
    transaction.SetDate(noon.day, noon.month, noon.year)
    transaction.SetDescription("Booked by hand")
    split = gnucash.Split(book)
    split.SetParent(transaction)
    split.SetAccount(clearing)
    split.SetMemo(memo)
    transaction.CommitEdit()


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m gridlock.gnucash", description=__doc__)
    parser.add_argument("file", type=Path, help="the accounts, in GnuCash's XML")
    main(parser, lambda args: GnuCash(args.file))
