"""Each setoff is booked once, on its own partner, account and currency."""

import datetime
import fcntl
import json
import os
import shutil
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import gnucash
import gridlock
import killed
from accounts import BAKER, ISSUED, MILL, Wizard, add_account, business, confirmed, find, new
from gridlock.gnucash import GnuCash
from gridlock.ledger import Setoff
from gridlock.tryton import Tryton
from two_firms import TwoFirms, undone


class BookingOnce(TwoFirms):
    def setUp(self):
        """Run 1 has set off all 300 of a sale, and 300 of a bill of 500."""
        super().setUp()
        self.found()
        self.before_both = self.baker.file.read_bytes()
        self.bill = self.trade(500, "7")
        self.before_the_sale = self.baker.file.read_bytes()
        self.sale = self.trade(300)
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(self.night(), 300)

    def setoffs(self, ledger):
        return [Setoff(it.side, it.counterparty, it.number, 300, it.ledger_id) for it in ledger.read()[1]]

    def book_by_hand(self, firm):
        for key in self.bill, self.sale:
            firm.pay(*key, 300)

    def statement(self):
        self.firm(BAKER).run("statement", out=self.folder / "run.xml")
        return self.folder / "run.xml", "camt_053_001"

    def test_a_call_that_another_overtakes_books_nothing(self):
        ledger = Tryton(self.baker.config, "baker")
        new_move = ledger._new_move

        def overtaken(*arguments):
            self.assertEqual(self.connect([self.baker]), [])
            return new_move(*arguments)

        with patch.object(ledger, "_new_move", overtaken):
            ledger.book(1, ISSUED, self.setoffs(ledger))
        self.check(self.baker)
        self.assertEqual(len(find("account.move", ("journal.code", "=", "GRIDLOCK"))), 1)

    def test_another_customers_invoice_with_the_same_number_is_left_alone(self):
        self.baker.file.write_bytes(self.before_the_sale)
        hotel = new("party.party", name="Hotel")
        new("party.identifier", party=hotel, type="eu_vat", code="DE526003832")
        self.assertEqual(self.baker.enter(800, party=hotel), self.sale[1])
        self.connect([self.baker], "--booked-through=0")
        hotel.reload()
        self.assertEqual((hotel.receivable, self.baker.debts()), (8, {BAKER: 200, MILL: -300}))

    def test_each_booking_leaves_a_backup_that_gnucash_takes_for_its_own(self):
        ledger = GnuCash(self.mill.file)
        self.mill.remove_backups()
        versions = []
        for run in 1, 2, 3:
            versions.append(self.mill.file.read_bytes())
            ledger.book(run, ISSUED, [replace(it, cents=10) for it in self.setoffs(ledger)])
        self.assertEqual([it.read_bytes() for it in self.mill.backups()], versions)
        for backup in self.mill.backups():
            self.assertRegex(backup.name, r"^mill\.gnucash\.\d{14}\.gnucash$")
            self.assertEqual(backup.stat().st_mode, self.mill.file.stat().st_mode)

    def test_a_file_whose_backup_fails_is_left_alone(self):
        ledger = GnuCash(self.mill.file)
        before = self.mill.file.read_bytes()
        with patch.object(ledger, "_name_of_a_backup", lambda: self.folder / "missing/backup"), self.assertRaises(OSError):
            ledger.book(1, ISSUED, self.setoffs(ledger))
        self.assertEqual(self.mill.file.read_bytes(), before)

    def test_a_partners_currency_does_not_matter(self):
        with self.mill.open() as book:
            book.CustomerLookupByID("000001").SetCurrency(book.get_table().lookup("CURRENCY", "CHF"))
        self.assertEqual(self.connect([self.mill]), [])
        self.check(self.mill)
        with self.mill.open() as book:
            self.assertEqual(book.CustomerLookupByID("000001").GetCurrency().get_mnemonic(), "CHF")

    def test_a_setoff_on_a_paid_invoice_goes_to_its_own_partner_and_account(self):
        self.pay(self.bill, 500)
        with self.mill.open() as book:
            business.Customer(book, "2", book.get_table().lookup("CURRENCY", "CHF"), "Baker, francs").SetNotes(f"VAT ID: {BAKER}")
            heading = add_account(book.get_root_account(), "Debtors", "RECEIVABLE")
            heading.SetPlaceholder(True)
            heading.append_child(self.mill.account("RECEIVABLE"))
        self.assertEqual(self.connect([self.mill]), ["refund"])
        self.check(self.mill)

    def test_a_booking_that_moves_a_balance_wrongly_changes_nothing(self):
        self.open = {self.bill: 500, self.sale: 300}
        line, pay = Tryton._line, gridlock.gnucash._pay
        self.enterContext(patch.object(Tryton, "_line", lambda it, move, setoff, cents, *rest: line(it, move, setoff, cents - 1, *rest)))
        self.enterContext(patch("gridlock.gnucash._pay", lambda setoff, *rest: pay(replace(setoff, cents=299), *rest)))
        for firm, ledger in (self.baker, Tryton(self.baker.config, "baker")), (self.mill, GnuCash(self.mill.file)):
            with self.assertRaisesRegex(gridlock.Error, "nothing was booked"):
                ledger.book(1, ISSUED, self.setoffs(ledger))
            self.assertEqual(ledger.read()[0], 0)
            self.check(firm)

    def test_another_account_with_the_clearing_accounts_name_hides_no_run(self):
        self.assertEqual(self.connect([self.mill]), [])
        with self.mill.open() as book:
            self.mill.account("BANK").append_child(self.mill.account("Gridlock"))
            add_account(book.get_root_account(), "Gridlock", "EXPENSE")
        self.assertEqual(self.connect([self.mill]), [])
        self.check(self.mill)

    def test_a_run_that_was_booked_by_hand_is_asked_about_once(self):
        for firm in self.both:
            self.book_by_hand(firm)
        self.assertEqual(self.connect(self.both), ["say_what_is_booked"])
        self.assertEqual(self.connect(self.both, "--booked-through=1"), [])
        for firm in self.both:
            (self.folder / firm.id / "ledger.json").unlink()
        self.assertEqual(self.connect(self.both), [])
        self.check(*self.both)

    def test_so_is_one_that_was_imported_or_is_half_booked(self):
        self.baker.import_statement(*self.statement())
        self.mill.pay(*self.bill, 300)
        for firm in self.both:
            self.assertEqual(self.connect([firm]), ["say_what_is_booked"])
        self.mill.pay(*self.sale, 300)
        self.check(*self.both)

    def test_so_is_one_that_was_entered_in_a_register(self):
        date = datetime.date.fromisoformat(self.firm(MILL).statements()[0]["date"])
        self.mill.transfer("RECEIVABLE", "Gridlock", 300, date)
        self.assertEqual(self.connect([self.mill]), ["say_what_is_booked", "warning"])
        self.assertEqual(GnuCash(self.mill.file).read()[0], 0)

    def test_a_backup_that_lacks_the_invoices_bears_out_no_answer(self):
        self.baker.file.write_bytes(self.before_both)
        (self.folder / BAKER / "ledger.json").write_text('{"version": 1, "booked_through": 1}')
        self.assertIn("say_what_is_booked", self.connect([self.baker]))
        self.assertEqual(find("account.move", ("journal.code", "=", "GRIDLOCK")), [])

    def test_a_paid_bill_leaves_the_book_while_the_question_is_open(self):
        self.book_by_hand(self.mill)
        self.trade(200)
        self.assertEqual(self.connect(self.both), ["say_what_is_booked"])
        self.mill.pay(*self.bill, 200)
        self.assertEqual(self.connect([self.mill]), ["say_what_is_booked"])
        self.assertEqual(self.night(), 0)
        self.assertNotIn("7", [it["number"] for it in self.firm(MILL).statements(after=1)[0]["invoices"]])

    def test_a_restored_backup_takes_back_the_word_that_a_run_is_booked(self):
        with undone(*self.both):
            for firm in self.both:
                self.book_by_hand(firm)
            self.assertEqual(self.connect(self.both, "--booked-through=1"), [])
        for firm in self.both:
            self.assertIn("say_what_is_booked", self.connect([firm]))
        self.connect(self.both, "--booked-through=0")
        self.check(*self.both)

    def test_an_answer_that_only_the_folder_has_is_moved_into_the_ledger(self):
        self.book_by_hand(self.mill)
        (self.folder / MILL / "ledger.json").write_text('{"version": 1, "booked_through": 1}')
        self.assertEqual(self.connect([self.mill]), [])
        self.assertEqual(GnuCash(self.mill.file).read()[0], 1)
        self.check(self.mill)

    def test_an_answer_that_is_cancelled_is_asked_for_again(self):
        for key in self.bill, self.sale:
            self.pay(key, 300)
        self.assertIn("say_what_is_booked", self.connect([self.baker]))
        self.connect([self.baker], "--booked-through=1")
        Wizard("account.move.cancel", find("account.move", ("journal.code", "=", "GRIDLOCK"))).execute("cancel")
        self.assertIn("say_what_is_booked", self.connect([self.baker]))
        self.connect([self.baker], "--booked-through=0")
        self.check(self.baker)

    def test_an_answer_waits_for_a_ledger_that_is_in_use(self):
        self.book_by_hand(self.mill)
        with self.mill.open():
            self.assertEqual(self.connect([self.mill], "--booked-through=1"), ["in_use"])
        self.assertEqual(self.connect([self.mill]), [])
        self.assertEqual(GnuCash(self.mill.file).read()[0], 1)

    def test_a_later_run_that_was_entered_under_its_name_hides_no_earlier_one(self):
        sale = self.trade(50)
        with self.mill.open():
            self.assertEqual(self.connect(self.both), ["in_use"])
        self.assertEqual(self.night(), 50)
        for key in self.bill, sale:
            self.mill.pay(*key, 50, "Gridlock", "Gridlock run 2")
        self.connect([self.mill], "--booked-through=0")
        self.connect([self.mill], "--booked-through=1")
        self.assertEqual(self.connect([self.mill]), [])
        self.check(self.mill)

    def test_nor_does_one_line_hide_the_rest_of_its_run(self):
        self.mill.pay(*self.bill, 300, "Gridlock", "Gridlock run 1")
        self.assertEqual(self.connect([self.mill], "--booked-through=0")[-1:], ["say_what_is_booked"])

    def test_payments_without_the_mark_are_records_until_one_has_it(self):
        """Release 63808975 set none."""
        ledger = GnuCash(self.mill.file)
        for run, is_marked, last in (1, False, 1), (2, True, 2), (3, False, 2):
            with nullcontext() if is_marked else patch.object(gnucash.Transaction, "SetNotes", lambda *_: None):
                ledger.book(run, ISSUED, [replace(it, cents=10) for it in self.setoffs(ledger)])
            self.assertEqual(ledger.read()[0], last)

    def test_known_bug_a_numbered_entry_before_the_first_booking_passes_for_a_record(self):
        self.mill.pay(*self.bill, 300, "Gridlock", "Gridlock run 2", "7")
        self.assertEqual(GnuCash(self.mill.file).read()[0], 2, "known bug: a numbered entry passes for an earlier release's record")

    def test_a_cancelled_move_does_not_count_as_booked(self):
        ledger = Tryton(self.baker.config, "baker")
        ledger.book(1, ISSUED, [replace(it, cents=100) for it in self.setoffs(ledger)])
        Wizard("account.move.cancel", find("account.move", ("journal.code", "=", "GRIDLOCK"))).execute("cancel")
        self.assertEqual(self.connect([self.baker]), [])
        self.check(self.baker)

    def test_nor_does_one_of_a_run_before_the_last(self):
        ledger = Tryton(self.baker.config, "baker")
        ledger.book(1, ISSUED, [replace(it, cents=100) for it in self.setoffs(ledger)])
        first = find("account.move", ("journal.code", "=", "GRIDLOCK"))
        ledger.book(2, ISSUED, [])
        Wizard("account.move.cancel", first).execute("cancel")
        self.assertEqual(self.connect([self.baker]), [])
        self.check(self.baker)

    def test_the_run_after_a_cancelled_one_is_not_booked_again(self):
        self.assertEqual(self.connect(self.both), [])
        first = find("account.move", ("journal.code", "=", "GRIDLOCK"))
        self.trade(50)
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(self.night(), 50)
        self.assertEqual(self.connect([self.baker]), [])
        Wizard("account.move.unreconcile_lines", [it for it in first[0].lines if it.reconciliation])
        Wizard("account.move.cancel", first).execute("cancel")
        self.connect([self.baker])
        self.check(self.baker)
        self.assertEqual(self.connect([self.baker]), [])
        self.check(self.baker)

    def test_a_run_that_the_connector_has_booked_cannot_be_imported(self):
        self.assertEqual(self.connect([self.baker]), [])
        with self.assertRaisesRegex(Exception, "run 1 is booked already"):
            self.baker.import_statement(*self.statement())
        self.check(self.baker)

    def test_nor_can_one_that_was_said_to_be_booked_until_that_is_taken_back(self):
        self.connect([self.baker], "--booked-through=1")
        statement = self.baker.read_statement(*self.statement())
        with self.assertRaisesRegex(Exception, "run 1 is booked already"):
            statement.click("validate_statement")
        Wizard("account.move.cancel", find("account.move", ("journal.code", "=", "GRIDLOCK"))).execute("cancel")
        statement.click("validate_statement")
        self.check(self.baker)

    def test_an_imported_run_is_only_recorded_whatever_the_answer(self):
        self.baker.import_statement(*self.statement())
        for key in self.bill, self.sale:
            self.mill.pay(*key, 300, "Gridlock", f"Gridlock run 1, invoice {key[1]}")
        for firm in self.both:
            self.assertEqual(json.loads(self.start(firm, "--booked-through=0").communicate()[0])["booked"], [])
        self.assertEqual(self.connect(self.both), [])
        self.check(*self.both)

    def test_a_suppliers_number_does_not_pass_for_an_import(self):
        self.mill.enter(MILL, "Gridlock run 2, 5", 900)
        ledger = GnuCash(self.mill.file)
        setoffs = [it for it in self.setoffs(ledger) if "run" in it.number]
        for run in 1, 2:
            ledger.book(run, ISSUED, setoffs)
        self.assertEqual(self.mill.remainders()[MILL, "Gridlock run 2, 5"], 300)

    def test_an_import_that_was_reversed_is_booked_by_the_connector(self):
        self.baker.import_statement(*self.statement())
        moves = [it for it in find("account.move", ("journal.type", "=", "statement")) if it.lines]
        Wizard("account.move.unreconcile_lines", [line for it in moves for line in it.lines if line.reconciliation])
        Wizard("account.move.cancel", moves).execute("cancel")
        self.assertEqual(self.connect([self.baker]), [])
        self.check(self.baker)

    def test_a_run_that_was_booked_otherwise_after_a_cancelled_one_is_not_booked_again(self):
        self.assertEqual(self.connect(self.both), [])
        first = find("account.move", ("journal.code", "=", "GRIDLOCK"))
        sale = self.trade(50)
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(self.night(), 50)
        Wizard("account.move.unreconcile_lines", [it for it in first[0].lines if it.reconciliation])
        Wizard("account.move.cancel", first).execute("cancel")
        for is_by_hand in False, True:
            with self.subTest(is_by_hand), undone(self.baker):
                for key in [self.bill, sale] * is_by_hand:
                    self.baker.pay(*key, 50)
                if not is_by_hand:
                    self.baker.import_statement(*self.statement())
                self.connect([self.baker], "--booked-through=0")
                self.check(self.baker)

    def test_a_file_that_was_opened_after_a_killed_booking_is_left_alone(self):
        ledger = GnuCash(self.mill.file)
        setoffs = self.setoffs(ledger)
        if not (child := os.fork()):
            os.setpgid(0, 0)
            with patch.object(shutil, "copyfile", lambda *_: killed.kill()):
                ledger.book(1, ISSUED, setoffs)
        self.assertTrue(os.WIFSIGNALED(os.waitpid(child, 0)[1]))
        wait_for_connectors(self.mill.file.parent)
        with self.mill.open(gnucash.SessionOpenMode.SESSION_BREAK_LOCK):
            self.assertEqual(self.connect([self.mill]), ["in_use"])
            self.assertTrue(Path(f"{self.mill.file}.LCK").exists())
        self.assertEqual(self.connect([self.mill]), [])
        self.check(self.mill)

    def test_another_firms_statement_of_the_same_run_is_no_repeat(self):
        """Tryton's rules remember the lines of all companies in a database."""
        self.baker.add_the_second_rule_of_aeb6ae80()
        self.baker.import_statement(*self.statement())
        self.firm(MILL).run("statement", out=self.folder / "other.xml")
        other = self.baker.read_statement(self.folder / "other.xml", "camt_053_001")
        self.assertEqual([it.amount for it in other.lines if it.number == "GL1-END"], [0])

    def test_an_imported_setoff_finds_the_second_party_with_one_vat_id(self):
        self.baker.import_statement(*self.statement())
        branch = new("party.party", name="Mill, south")
        confirmed(lambda: new("party.identifier", party=branch, type="eu_vat", code=MILL))
        sale = (MILL, self.baker.enter(100, party=branch))
        self.mill.enter(*sale, 100)
        self.open[sale] = 100
        self.assertEqual(self.connect([self.baker], "--booked-through=1") + self.connect([self.mill]), [])
        self.assertEqual(self.night(), 100)
        self.baker.import_statement(*self.statement())
        self.assertNotIn(sale, self.baker.remainders())


def wait_for_connectors(folder):
    descriptor = os.open(folder, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.close(descriptor)
