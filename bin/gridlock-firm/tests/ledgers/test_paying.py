"""A firm with a connector pays and confirms from Python."""

import warnings

import gridlock
from accounts import BAKER, MILL, new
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
        lines = {number: Model.get("account.move.line")(it.lines_to_pay[0].id) for (_, number), it in self.baker.invoices().items()}
        lines["debit-1"].payment_direct_debit = True
        lines["debit-1"].save()
        line = lines["ordered-2"]
        journal = new("account.payment.journal", name="Bank", process_method="manual")
        new("account.payment", journal=journal, party=self.baker.mill, kind="payable", line=line, amount=line.credit)
        self.assertEqual(self.connect(self.both), [])
        self.assertEqual(self.night(), 0)
        # One bill with its amount would be a person's word on it.
        table = [dict(counterparty=MILL, number=number, amount_cents=cents) for number, cents in (("debit-1", 100), ("ordered-2", 200))]
        with self.assertRaises(gridlock.Error) as refused:
            self.firm(BAKER).pay(table, 0)
        verdicts = {it["number"]: it.get("code") or it["pay_cents"] for it in refused.exception.report["bills"]}
        self.assertEqual(verdicts, {"debit-1": "direct_debit", "ordered-2": 200})
