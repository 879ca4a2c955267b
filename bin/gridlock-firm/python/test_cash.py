"""The command lines of cash. Usage: python -m unittest, in this folder. It needs no servers."""

import tempfile
import unittest
from pathlib import Path
from unittest.mock import Mock, patch

import gridlock
from gridlock.ledger import sync
from test_office import words_of


class Cash(unittest.TestCase):
    def test_a_user_gives_cents(self) -> None:
        firm = gridlock.Firm("firm")
        self.assertEqual(words_of(lambda: firm.join_fund("F", 500_000, 0), {"cash": None}), "cash join --dir=firm --accept-up-to=5000.00 --balance=0.00 -- F")
        self.assertEqual(words_of(lambda: firm.pay_in(60_005), {"cash": None}), "cash pay-in --dir=firm -- 600.05")
        self.assertEqual(words_of(firm.pay_out, {"cash": None}), "cash pay-out --dir=firm --")

    def test_a_fund_restates_only_if_it_says_so(self) -> None:
        words = words_of(lambda: gridlock.Firm("firm").fund("accounts.csv", 0, "postings.csv"), {})
        self.assertEqual(words, "fund --dir=firm --posted-through=0 --postings=postings.csv -- accounts.csv")

    def test_a_connector_books_no_run_that_has_moved_a_deposit(self) -> None:
        ledger = Mock(**{"read.return_value": (0, [])})
        statement = {"run": 1, "invoices": [{"setoff_cents": 5, "is_cash": True}]}
        with tempfile.TemporaryDirectory() as folder, patch("gridlock.ledger._send"):
            firm = Mock(folder=Path(folder), **{"statements.return_value": [statement]})
            self.assertEqual([it["code"] for it in sync(firm, ledger, 0)["problems"]], ["cash"])
        ledger.book.assert_not_called()
