"""Each mistake that is planted in a true record must break its row. Run it in `tools`: python3 -m promise_check.test_judge_payments"""
import unittest

from . import judge


def call(cents, run=None):
    report = {"bills": [{"counterparty": "B", "number": "41", "pay_cents": cents}], "pay_cents": cents}
    return {"kind": "firm", "firm": "A", "arguments": ["pay", "table.csv"], "exit": 0, "stderr": "",
            "got": [report | ({"payment_run": run} if run else {})]}


def file(cents, text="a file", is_success=True):
    return {"kind": "bank_file", "firm": "A", "report": call(700, 1)["got"][0], "is_success": is_success, "text": text,
            "transfers": [cents]}


def record(*events):
    """Of a bill over 1,000 cents, 300 are set off."""
    def line(side, number):
        return {"side": side, "counterparty": "B", "number": number, "open_cents": 1000, "setoff_cents": 300, "remainder_cents": 700}
    statement = {"firm": "A", "run": 1, "date": "2027-01-10", "invoices": [line("payable", "41"), line("receivable", "9")],
                 "payables": {"setoff_cents": 300}, "receivables": {"setoff_cents": 300}}
    return [{"kind": "debt", "debt": ["A", "B", "41"], "cents": 1000, "run": 1, "other_numbers": []},
            call(700) | {"arguments": ["statement"], "got": [statement]}, *events]


class PlantedMistakes(unittest.TestCase):
    def test_each_breaks_its_rows_and_no_others(self):
        cancel = call(0) | {"arguments": ["pay", "--cancel", "1"], "got": [{}]}
        warning = call(0) | {"exit": 1, "got": [{"error": {"code": "servers_restored"}}]}
        for events, rows in [
            ([call(700, 1), call(700, 1), file(700), file(700)], set()),
            ([call(700, 1), cancel, call(700, 2)], set()),
            ([call(701)], {"P138"}),
            ([call(699)], {"P144"}),
            ([call(700), call(1000)], {"P138", "P139"}),
            ([call(700, 1), call(700, 2)], {"P143"}),
            ([call(700), call(700, 1)], {"P143"}),
            ([file(700), file(700, "another")], {"P145"}),
            ([file(1000)], {"P146"}),
            ([file(700, is_success=False)], {"P146"}),
            ([warning], {"P154"}),
        ]:
            with self.subTest(events=events):
                self.assertEqual({row for row, holds, _ in judge.findings(record(*events)) if not holds}, rows)


if __name__ == "__main__":
    unittest.main()
