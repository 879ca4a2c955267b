"""A firm with a connector pays and confirms from Python."""

import datetime
import warnings

import gridlock
from accounts import BAKER, DUE, MILL, new
from proteus import Model
from two_firms import TwoFirms


class Paying(TwoFirms):
    def test_a_bill_that_went_through_pay_stays_out_until_it_is_confirmed(self):
        self.enterContext(warnings.catch_warnings(record=True))
        self.found()
        self.trade(50_001, "7")
        self.trade(30_000)
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(self.night(), 30_000)
        baker = self.firm(BAKER)
        bill = dict(counterparty=MILL, number="7", amount_cents=50_001)
        with self.assertRaises(gridlock.Error) as refused:
            baker.pay([bill])
        self.assertEqual((refused.exception.code, refused.exception.report["bills"][0]["code"]), ("no_figure", "say_what_is_booked"))
        self.assertEqual(baker.pay([bill], booked_through=0)["pay_cents"], 20_001)

        self.trade(20_000)
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(baker.confirm()["confirmed"], [])
        self.assertEqual(self.night(), 0)
        self.assertEqual([it["open_cents"] for it in baker.confirm(MILL, "7", open_cents=20_001)["confirmed"]], [20_001])
        self.assertEqual(self.night(), 20_000)

    def test_a_direct_debit_and_an_ordered_payment_are_not_paid_twice(self):
        self.enterContext(warnings.catch_warnings(record=True))
        self.found()
        self.baker.enter(100, "debit-1")
        self.trade(200, "ordered-2")
        self.trade(200)
        self.baker.enter(400, "plain-3")
        lines = {number: Model.get("account.move.line")(it.lines_to_pay[0].id) for (_, number), it in self.baker.invoices().items()}
        lines["debit-1"].payment_direct_debit = True
        lines["debit-1"].save()
        line = lines["ordered-2"]
        journal = new("account.payment.journal", name="Bank", process_method="manual")
        new("account.payment", journal=journal, party=self.baker.mill, kind="payable", line=line, amount=line.credit)
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(self.night(), 0)
        run = self.firm(BAKER).payment_run(self.folder / "run.csv", due_by=DUE)
        self.assertEqual((run["pay_cents"], sorted(it["number"] for it in run["left_out"])), (400, ["debit-1", "ordered-2"]))
        # One bill with its amount would be a person's word on it.
        table = [dict(counterparty=MILL, number=number, amount_cents=cents) for number, cents in (("debit-1", 100), ("ordered-2", 200))]
        with self.assertRaises(gridlock.Error) as refused:
            self.firm(BAKER).pay(table, 0)
        verdicts = {it["number"]: it.get("code") or it["pay_cents"] for it in refused.exception.report["bills"]}
        self.assertEqual(verdicts, {"debit-1": "direct_debit", "ordered-2": 200})

    def test_a_bill_that_is_no_longer_blocked_is_paid(self):
        self.enterContext(warnings.catch_warnings(record=True))
        self.found()
        self.baker.enter(100, "7")
        line = Model.get("account.move.line")(self.baker.invoices()[BAKER, "7"].lines_to_pay[0].id)
        self.baker.enter(400, "8")
        for button, cents, left_out in ("payment_block", 400, ["direct_debit"]), ("payment_unblock", 100, []):
            line.click(button)
            self.assertEqual(self.connect([self.baker]), [])
            run = self.firm(BAKER).payment_run(self.folder / "run.csv", due_by=DUE + datetime.timedelta(cents))
            self.assertEqual((run["pay_cents"], [it["code"] for it in run["left_out"]]), (cents, left_out))

    def test_a_bill_is_due_with_its_first_unpaid_instalment(self):
        self.enterContext(warnings.catch_warnings(record=True))
        self.found()
        today = datetime.date.today()
        for number, days_apart in ("1", 11), ("2", 30), ("3", 90), ("4", 30):
            self.baker.enter_in_halves(1000 * int(number), number, today - datetime.timedelta(10), days_apart)
        self.baker.pay(BAKER, "4", 2500)
        self.assertEqual(self.connect([self.baker]), [])
        run = self.firm(BAKER).payment_run(self.folder / "run.csv", due_by=today)
        self.assertEqual(sorted(it["number"] for it in run["bills"]), ["1", "2", "3"])
