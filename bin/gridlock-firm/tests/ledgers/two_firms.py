"""A baker with Tryton and a mill with GnuCash, their cooperative, and what they truly owe."""

import atexit
import functools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

import gridlock
import killed
from accounts import BAKER, MILL, Baker, Mill

PROGRAM = Path(os.environ["GRIDLOCK"])
STAND_IN = PROGRAM.parent / "examples/stand-in"


@functools.cache
def ledgers():
    """Tryton can be set up only once in a process."""
    folder = Path(tempfile.mkdtemp())
    atexit.register(shutil.rmtree, folder)
    return Baker(folder), Mill(folder)


@contextmanager
def undone(*firms):
    """Puts their accounts back afterwards, as from a backup."""
    backups = [(firm.file, firm.file.read_bytes()) for firm in firms]
    try:
        yield
    finally:
        for file, contents in backups:
            file.write_bytes(contents)


class TwoFirms(unittest.TestCase):
    maxDiff = None

    @classmethod
    def setUpClass(cls):
        cls.both = cls.baker, cls.mill = ledgers()

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(undone(*self.both))
        self.open = {}
        self.runs = 0

    def found(self, *options):
        """A cooperative whose nights take no time."""
        self.enterContext(patch.dict(os.environ, STAND_IN=str(self.folder / "socket")))
        self.enterContext(patch("gridlock._program", lambda: STAND_IN))
        servers = self.enterContext(subprocess.Popen([STAND_IN, "serve", self.folder / "charter.toml", *options], stdout=subprocess.PIPE))
        self.addCleanup(servers.kill)
        servers.stdout.readline()
        for firm in BAKER, MILL:
            self.firm(firm).init(self.folder / "charter.toml", firm)
            subprocess.run([STAND_IN, "enrol", firm, self.folder / firm], check=True)

    def found_with_seven_servers(self):
        local = [PROGRAM, "local", "--dir", self.folder / "coop"]
        self.addCleanup(subprocess.run, [*local, "--stop"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(local, check=True, stdout=subprocess.DEVNULL)
        for firm in BAKER, MILL:
            key = self.firm(firm).init(self.folder / "coop/charter.toml", firm)["key"]
            self.operators("enrol", "--id", firm, "--firm-key", key)

    def firm(self, firm_id):
        return gridlock.Firm(self.folder / firm_id)

    def operators(self, *words):
        keys = [f"--key={self.folder}/coop/server-{i}/identity.key" for i in range(1, 6)]
        subprocess.run([PROGRAM, "charter", *words, f"--charter={self.folder}/coop/charter.toml", *keys], check=True, stdout=subprocess.DEVNULL)

    def trade(self, cents, mills_number=None, **in_tryton):
        key = (BAKER if mills_number else MILL, self.baker.enter(cents, mills_number, **in_tryton))
        self.mill.enter(*key, cents)
        self.open[key] = cents
        return key

    def pay(self, key, cents):
        for firm in self.both:
            firm.pay(*key, cents)
        self.open[key] -= cents

    def start(self, firm, *options, killed_after="never"):
        runner = [killed.__file__, STAND_IN, str(killed_after)] if "STAND_IN" in os.environ else ["-m"]
        line = [sys.executable, *runner, *firm.connector, "--dir", self.folder / firm.id, "--json", *options]
        return subprocess.Popen(line, stdout=subprocess.PIPE)

    def connect(self, firms, *options):
        """Runs their connectors side by side, and gives the codes of all problems."""
        codes = set()
        for process in [self.start(firm, *options) for firm in firms]:
            problems = json.loads(process.communicate()[0])["problems"]
            self.assertEqual(process.returncode, bool(problems))
            for problem in problems:
                print(problem)
                codes.add(problem["code"])
        return sorted(codes)

    def night(self):
        """Gives what was set off on each side."""
        if "STAND_IN" in os.environ:
            subprocess.run([STAND_IN, "night"], check=True)
        else:
            self.operators("close")
        deadline = time.monotonic() + 600
        while not (statements := self.firm(MILL).statements(after=self.runs)):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(1)
        self.runs += 1
        for row in statements[0]["invoices"]:
            self.open[MILL if row["side"] == "payable" else BAKER, row["number"]] -= row["setoff_cents"]
        return statements[0]["payables"]["setoff_cents"]

    def debts(self):
        return {firm: sum(cents for (debtor, _), cents in self.open.items() if debtor == firm) for firm in (BAKER, MILL)}

    def check(self, *firms):
        for firm in firms:
            self.assertEqual(firm.remainders(), {key: cents for key, cents in self.open.items() if cents > 0}, firm.id)
            self.assertEqual(firm.debts(), self.debts(), firm.id)
