"""What the module makes of the program's reports. Usage: python -m unittest, in this folder. It needs no servers."""
import json, unittest
from types import SimpleNamespace
from unittest.mock import patch
import gridlock


def statements(after, standing={}):
    """A recovered firm, which has runs 1 to 5 as one sum."""
    status = {"statements": [5], "standing": {"incomplete_through": None, **standing}}
    printed = [SimpleNamespace(stdout=json.dumps(it), returncode=0) for it in (status, {"run": 5, "summed_from": 1})]
    with patch("gridlock._program"), patch("subprocess.run", side_effect=printed):
        return gridlock.Firm("firm").statements(after)


class Statements(unittest.TestCase):
    def test_fewer_than_five_servers_are_enough(self):
        reports = [(1, {"error": {"code": "servers_unreachable", "message": ""}}), (0, {"run": 1, "statements": [1]}), (0, {"run": 1})]
        printed = [SimpleNamespace(stdout=json.dumps(it), returncode=code) for code, it in reports]
        with patch("gridlock._program"), patch("subprocess.run", side_effect=printed), self.assertWarns(UserWarning):
            self.assertEqual(gridlock.Firm("firm").statements(), [{"run": 1}])

    def test_a_sum_is_not_given_to_a_script_that_has_booked_part_of_it(self):
        self.assertEqual([len(statements(after)) for after in (0, 5)], [1, 0])
        with self.assertRaises(gridlock.Error) as raised:
            statements(after=2)
        self.assertEqual(raised.exception.code, "partly_booked")

    def test_a_script_that_only_reads_statements_is_told_why_some_are_missing(self):
        for standing in {"has_expired": True}, {"was_ended": True}, {"is_suspended": True}, {"abandoned": [6]}, {"incomplete_through": 5}:
            with self.subTest(standing), self.assertWarns(UserWarning):
                statements(0, standing)

    def test_a_script_is_told_that_recover_has_dropped_a_change(self):
        printed = SimpleNamespace(stdout=json.dumps({"dropped_unsaved_changes": True}), returncode=0)
        with patch("gridlock._program"), patch("subprocess.run", return_value=printed), self.assertWarns(UserWarning):
            gridlock.Firm("firm").run("recover")
