"""That no warning is lost. Usage: python -m unittest, in this folder. It needs no servers."""
import unittest
import warnings
from subprocess import CompletedProcess
from unittest.mock import patch

import gridlock


class Warnings(unittest.TestCase):
    def test_a_second_book_from_elsewhere_is_told_of_like_the_first(self):
        answer = CompletedProcess([], 0, '{"was_from_elsewhere": true}', "")
        with patch("gridlock._program"), patch("subprocess.run", return_value=answer), warnings.catch_warnings(record=True) as shown:
            warnings.simplefilter("default")
            for _ in range(2):
                gridlock.Firm("firm").run("send")
        self.assertEqual([warning.filename for warning in shown], [__file__] * 2)
