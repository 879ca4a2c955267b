"""The command lines of payment runs and of an office. Usage: python -m unittest, in this folder. It needs no servers."""

import json
import unittest
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import gridlock


def words_of(call: Callable[[], object], report: dict[str, Any]) -> str:
    printed = SimpleNamespace(stdout=json.dumps(report), returncode=0)
    with patch("gridlock._program"), patch("subprocess.run", return_value=printed) as run:
        call()
    return " ".join(run.call_args.args[0][2:])


class Office(unittest.TestCase):
    def test_each_exception_is_named_and_run_0_is_a_word(self) -> None:
        words = words_of(lambda: gridlock.clients("office", send=True, booked_through=0, exceptions=["a", "b"]), {})
        self.assertEqual(words, "clients --send --booked-through=0 --except=a --except=b -- office")

    def test_a_bill_that_a_payment_run_leaves_unpaid_is_warned_of(self) -> None:
        firm = gridlock.Firm("firm")
        with self.assertWarns(UserWarning):
            words = words_of(lambda: firm.payment_run("run.xml", due_by="2027-02-04", from_account="DE"), {"left_out": [{"code": "withdrawn"}]})
        self.assertEqual(words, "pay --dir=firm --out=run.xml --due-by=2027-02-04 --from=DE --")
