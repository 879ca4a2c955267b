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
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import gnucash
from gnucash import _gnucash_core_c
from gnucash import gnucash_business as business
from gnucash import gnucash_core_c as core

from . import Error
from .ledger import Item, Setoff, Side, label, last_run, main, plain

ACCOUNT = "Gridlock"
_SIDES: dict[int, Side] = {gnucash.ACCT_TYPE_PAYABLE: "payable", gnucash.ACCT_TYPE_RECEIVABLE: "receivable"}
_SIGN_OF_DEBT = {"payable": -1, "receivable": 1}
_PARTNERS = {"payable": ("gncVendor", business.Vendor), "receivable": ("gncCustomer", business.Customer)}
# GnuCash leaves its own lock empty.
_OUR_LOCK = b"Gridlock is booking.\n"


class GnuCash:
    """GnuCash only ever opens a copy. Killed, it would leave its lock behind, or be between two versions of the file."""

    def __init__(self, file: Path) -> None:
        self._file = file.resolve(strict=True)
        with self._file.open("rb") as start:
            if start.read(6) == b"SQLite":
                raise Error("ledger", f"{file} is a database, in which GnuCash cannot book a statement at once. Save it as XML")

    def read(self) -> tuple[int, list[Item]]:
        with tempfile.TemporaryDirectory() as scratch, self._open_copy(Path(scratch, "copy")) as session:
            return _last_run(session.book), [item for item, _ in _open_items(session.book)]

    def book(self, run: int, date: datetime.date, setoffs: list[Setoff]) -> None:
        with self._lock() as (folder, scratch):
            copy = scratch / "copy"
            with self._open_copy(copy) as session:
                if _last_run(session.book) >= run:
                    return
                invoices = {item.ledger_id: invoice for item, invoice in _open_items(session.book) if invoice}
                for setoff in setoffs:
                    _pay(session.book, setoff, invoices.get(setoff.ledger_id or ""), date, label(run))
                session.save()
            original = self._file.stat()
            with suppress(PermissionError):
                os.chown(copy, -1, original.st_gid)
                os.chown(copy, original.st_uid, -1)
            shutil.copymode(self._file, copy)
            with copy.open("rb") as saved:
                os.fsync(saved.fileno())
            os.replace(copy, self._file)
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

        Connectors take turns by a lock that ends with its process. So one that finds a connector's mark knows that to be dead.
        """
        lock = Path(f"{self._file}.LCK")
        scratch = self._file.with_name(f".{self._file.name}.gridlock")
        folder = os.open(self._file.parent, os.O_RDONLY)
        try:
            fcntl.flock(folder, fcntl.LOCK_EX)
            shutil.rmtree(scratch, ignore_errors=True)
            scratch.mkdir(mode=0o700)
            (scratch / "lock").write_bytes(_OUR_LOCK)
            with suppress(FileExistsError):
                os.link(scratch / "lock", lock)
            if lock.read_bytes() != _OUR_LOCK:
                raise Error("in_use", f"there are setoffs to book, but {self._file} is open in GnuCash. Close it, and run this again")
            try:
                yield folder, scratch
            finally:
                lock.unlink()
        finally:
            shutil.rmtree(scratch, ignore_errors=True)
            os.close(folder)


def _clearing_account(book: Any) -> Any:
    account = book.get_root_account().lookup_by_name(ACCOUNT)
    if account is None:
        raise Error("ledger", f"GnuCash needs an account of the type Bank with the name {ACCOUNT}")
    return account


def _last_run(book: Any) -> int:
    return last_run(split.GetMemo() for split in _clearing_account(book).GetSplitList())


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


def _open_items(book: Any) -> Iterator[tuple[Item, Any]]:
    """Each with its invoice. A payment that is not allocated has none."""
    for account in book.get_root_account().get_descendants():
        if not (side := _SIDES.get(account.GetType())):
            continue
        partners = {int(it.instance): it for it in _partners(book, side)}
        currency = account.GetCommodity().get_mnemonic()
        for lot in (gnucash.GncLot(instance=it) for it in core.xaccAccountGetLotList(account.instance)):
            balance = lot.get_balance()
            if not (cents := _SIGN_OF_DEBT[side] * 100 * balance.num() // balance.denom()):
                continue
            if invoice := lot.GetInvoiceFromLot():
                owner = invoice.GetOwner()
                owner = owner.GetOwner() if isinstance(owner, business.Job) else owner
                if partner := partners.get(int(owner.instance)):
                    yield _item(invoice, partner, side, cents, currency), invoice
            elif cents < 0 and (partner := partners.get(_owner_of(lot))):
                yield Item(side, _firm_id(partner), "", cents, currency), None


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


def _pay(book: Any, setoff: Setoff, invoice: Any, date: datetime.date, memo: str) -> None:
    clearing = _clearing_account(book)
    amount = gnucash.GncNumeric(_SIGN_OF_DEBT[setoff.side] * setoff.cents, 100)
    rate = gnucash.GncNumeric(1)
    noon = datetime.datetime.combine(date, datetime.time(12))
    if invoice:
        invoice.ApplyPayment(None, clearing, amount, rate, noon, memo, setoff.number)
        return
    partners = [it for it in _partners(book, setoff.side) if _firm_id(it) == setoff.counterparty]
    accounts = [it for it in book.get_root_account().get_descendants() if _SIDES.get(it.GetType()) == setoff.side]
    accounts = [it for it in accounts if it.GetCommodity().equal(clearing.GetCommodity())]
    if not partners or not accounts:
        raise Error("ledger", f"no partner has the VAT id {setoff.counterparty}, with which there was a setoff")
    objects = (it.instance for it in (accounts[0], clearing, amount, rate))
    core.gncOwnerCreatePaymentLotSecs(partners[0].instance, None, *objects, noon, memo, setoff.number)


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m gridlock.gnucash", description=__doc__)
    parser.add_argument("file", type=Path, help="the accounts, in GnuCash's XML")
    main(parser, lambda args: GnuCash(args.file))
