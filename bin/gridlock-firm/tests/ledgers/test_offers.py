"""Connectors offer what is open, and nothing else."""

import datetime
import json
import warnings
from dataclasses import replace
from unittest.mock import patch

import gnucash
from accounts import BAKER, DUE, ISSUED, MILL, new
from gridlock.gnucash import GnuCash
from gridlock.items import Item
from gridlock.ledger import plain, sync
from two_firms import TwoFirms, undone


class Offers(TwoFirms):
    def test_a_bill_that_awaits_posting_hides_no_payment(self):
        self.found()
        self.trade(500, "7")
        self.trade(500)
        self.baker.pay_on_account(500)
        self.baker.enter(900, "8", "validate_invoice")
        self.assertEqual(self.connect(self.both), ["shortfall"])
        self.assertEqual(self.night(), 0)

    def test_a_payment_that_was_entered_in_a_register_keeps_its_bill_out(self):
        self.found()
        self.trade(500, "7")
        self.trade(300)
        self.mill.transfer("BANK", "PAYABLE", 300, ISSUED)
        self.assertEqual(self.connect(self.both), ["warning"])
        self.assertEqual(self.night(), 0)

    def test_so_does_one_from_before_the_bill_was_posted(self):
        self.found()
        self.trade(500, "7")
        self.trade(300)
        for days in 30, 1:
            self.mill.transfer("BANK", "PAYABLE", 300, ISSUED - datetime.timedelta(days), "To Baker")
            self.assertEqual(self.connect(self.both), ["warning"])
        self.assertEqual(self.night(), 0)

    def test_any_such_payment_stops_its_side_even_beside_an_equal_debt(self):
        self.mill.enter(MILL, "N-2", 30_000)
        self.mill.enter(BAKER, "7", 500)
        for story, entries, is_stopped in [
            ("Invoice #N-2", [(1, 30_000)], True),
            ("A deposit before the posting", [(5, 10_000)], True),
            ("Stadtwerke GmbH, last month", [(40, 700)], True),
            ("Beside a larger opening balance", [(200, -250_000), (0, 18_000)], True),
            ("An opening balance alone", [(200, -250_000)], False),
            ("Beside an opening balance of its amount", [(200, -30_000), (5, 30_000)], True),
        ]:
            with self.subTest(story), undone(self.mill), warnings.catch_warnings(record=True):
                for days_before, cents in entries:
                    self.mill.transfer("BANK", "PAYABLE", cents, ISSUED - datetime.timedelta(days_before), story)
                stopped = {it.side: it.may_be_paid for it in GnuCash(self.mill.file).read()[1]}
                self.assertEqual(stopped, {"payable": is_stopped, "receivable": False})

    def test_a_payment_in_one_lot_with_its_debt_stops_nothing(self):
        self.mill.enter(MILL, "N-2", 30_000)
        for cents in -700, 700:
            self.mill.transfer("BANK", "PAYABLE", cents, ISSUED)
        with self.mill.open() as book:
            lot = gnucash.GncLot(book)
            for split in [it for it in self.mill.account("PAYABLE").GetSplitList() if not it.GetLot()]:
                lot.add_split(split)
        self.assertFalse(GnuCash(self.mill.file).read()[1][0].may_be_paid)

    def test_a_payment_from_an_account_that_is_only_named_as_ours_is_no_setoff(self):
        self.mill.enter(MILL, "N-2", 30_000)
        self.mill.transfer("EXPENSE", "PAYABLE", 30_000, ISSUED, "Gridlock run 1")
        with self.mill.open():
            self.mill.account("EXPENSE").SetName("Gridlock")
        with self.assertWarnsRegex(UserWarning, "all payables are held back"):
            self.assertTrue(GnuCash(self.mill.file).read()[1][0].may_be_paid)

    def test_so_does_one_in_a_lot_that_has_no_partner(self):
        self.mill.enter(MILL, "N-2", 30_000)
        self.mill.transfer("BANK", "PAYABLE", 30_000, ISSUED)
        with self.mill.open() as book:
            (payment,) = (it for it in self.mill.account("PAYABLE").GetSplitList() if not it.GetLot())
            gnucash.GncLot(book).add_split(payment)
        with self.assertWarnsRegex(UserWarning, "all payables are held back.*300.00 on 2027-01-04"):
            self.assertTrue(GnuCash(self.mill.file).read()[1][0].may_be_paid)

    def test_such_a_bill_shows_no_refund_and_returns_with_the_doubts_end(self):
        self.found()
        self.trade(300, "7")
        self.trade(1000)
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(self.night(), 300)
        self.trade(200, "8")
        with undone(self.mill):
            self.mill.transfer("BANK", "PAYABLE", 50, ISSUED, "To Baker")
            self.assertEqual(self.connect([self.mill]), ["warning"])
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(self.night(), 200)

    def test_nor_does_it_cover_a_credit(self):
        self.found()
        self.trade(500, "7")
        self.trade(500, "8")
        self.trade(300)
        ledger = GnuCash(self.mill.file)
        items = [replace(it, may_be_paid=it.number == "7") for it in ledger.read()[1]] + [Item("receivable", BAKER, "", -500, "EUR")]
        with patch.object(ledger, "read", lambda: (0, items)), warnings.catch_warnings(record=True):
            self.assertTrue(sync(self.firm(MILL), ledger)["saved"])
        self.assertEqual(self.connect([self.baker]), [])
        self.assertEqual(self.night(), 0)

    def test_a_credit_note_with_another_payee_lowers_what_is_offered(self):
        self.found()
        self.trade(500, "7")
        self.trade(500)
        self.baker.enter(-500, "G-1", payee=new("party.party", name="Factor"))
        self.assertEqual(self.connect(self.both), ["shortfall"])
        self.assertEqual(self.night(), 0)

    def test_a_payment_that_came_back_holds_nothing_back(self):
        self.found()
        self.trade(500, "7")
        self.trade(500)
        self.baker.pay_on_account(300)
        self.baker.pay_on_account(-300)
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(self.night(), 500)

    def test_a_payment_beside_an_opening_balance_is_no_refund_and_still_lowers_what_is_offered(self):
        self.found()
        self.baker.pay_on_account(900)
        self.assertEqual(self.connect([self.baker]), ["refund"])
        self.baker.enter_an_opening_balance(900)
        self.assertEqual(self.connect([self.baker]), [])
        self.trade(500, "7")
        self.trade(500)
        self.assertNotIn("refund", self.connect(self.both))
        self.assertEqual(self.night(), 0)

    def test_a_payment_without_a_party_keeps_the_bills_on_its_account_out(self):
        self.found()
        account = self.baker.add_payables_without_parties()
        self.trade(500, "7", account=account)
        self.trade(300)
        self.baker.pay_on_account(500, account)
        self.assertEqual(self.connect(self.both), ["warning"])
        self.assertEqual(self.night(), 0)

    def test_a_national_kind_of_vat_id_matches(self):
        self.found()
        (identifier,) = self.baker.mill.identifiers
        identifier.type = "de_vat"
        identifier.save()
        self.assertEqual(identifier.code, MILL[2:])
        self.trade(500, "7")
        self.trade(300)
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(self.night(), 300)
        self.assertEqual(self.connect(self.both), [])
        self.check(*self.both)

    def test_warnings_are_passed_on(self):
        self.found("--gives-members")
        with self.mill.open() as book:
            book.CustomerLookupByID("000001").SetNotes(f"VAT ID: {BAKER[2:]}")
            book.VendorLookupByID("000001").SetNotes("VAT ID: DE526003832")
        self.trade(500, "7")
        self.trade(300)
        report = json.loads(self.start(self.mill).communicate()[0])
        self.assertEqual([[it["code"] for it in report[kind]] for kind in ("problems", "notes")], [["no_country"], ["partner_not_enrolled"]])

    def test_ids_are_spelt_as_the_program_spells_them(self):
        self.found()
        ids = ["gr 123456789", "BE123456789", "BE0123456789", "NO123456789MVA", "CHE-123.456.789 MWST", "CHE123456789TVA", "CHE123456789IVA", "GR12"]
        self.firm(BAKER).send(dict(side="payable", counterparty=it, number=str(n), amount_cents=1) for n, it in enumerate(ids))
        self.assertEqual(self.connect([self.mill]), [])
        self.night()
        spelt = {int(it["number"]): it["counterparty"] for it in self.firm(BAKER).statements()[0]["invoices"]}
        self.assertEqual(spelt, dict(enumerate(map(plain, ids))))

    def test_an_overdue_instalment_does_not_hide_one_that_is_due_tomorrow(self):
        self.found_with_seven_servers()
        for number, cents, first in ("7", 500, datetime.date.today() - datetime.timedelta(29)), ("8", 40, DUE):
            self.baker.enter_in_halves(cents, number, first)
            self.mill.enter(BAKER, number, cents)
            self.open[BAKER, number] = cents
        self.trade(300)
        self.connect(self.both)
        self.assertEqual(self.night(), 40)

    def test_a_firm_can_say_that_its_ledger_is_up_to_date(self):
        self.found()
        bill = self.trade(500, "7")
        self.trade(300)
        self.assertEqual(self.connect(self.both), [])
        with undone(self.baker):
            self.baker.pay(*bill, 400)
            self.assertEqual(self.connect([self.baker]), [])
        self.assertEqual(self.connect([self.baker], "--as-stated"), [])
        self.assertEqual(self.night(), 300)
