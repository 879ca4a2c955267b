"""Tryton on PostgreSQL, where its locks are real and it does not wait for them."""

import multiprocessing
import os
import shutil
import subprocess
import tempfile
import unittest
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from unittest.mock import patch

import gridlock
import psycopg2
from accounts import BAKER, ISSUED, MILL, Baker
from gridlock.ledger import Setoff
from gridlock.tryton import Tryton


@contextmanager
def server(folder):
    """It listens only on a socket in this folder."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin/initdb")).parent
    # PostgreSQL refuses to run as root.
    user = None if os.getuid() else "nobody"
    if user:
        shutil.chown(folder, user)

    def run(program, *words):
        subprocess.run([programs / program, *words], check=True, user=user, cwd=folder, stdout=subprocess.DEVNULL)

    run("initdb", "--pgdata=data", "--username=baker", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync")
    run("pg_ctl", "start", "--pgdata=data", "--log=log", f"--options=-F -h '' -k {folder}")
    try:
        run("createdb", f"--host={folder}", "--username=baker", "baker")
        yield
    finally:
        run("pg_ctl", "stop", "--pgdata=data", "--mode=immediate")


def book_beside_a_posting(folder):
    """Gives what is owed after a booking that ran out of patience, with its error, and after one that waited."""
    os.environ.update(PGHOST=str(folder), PGUSER="baker")
    baker = Baker(folder, "postgresql://")
    baker.enter(500, "7")
    baker.enter(300)
    ledger = Tryton(baker.config, "baker")
    setoffs = [Setoff(it.side, it.counterparty, it.number, 300, it.ledger_id) for it in ledger.read()[1]]
    outcomes = []
    with closing(psycopg2.connect()) as colleague:
        # Any write to a move takes this lock until it commits.
        colleague.cursor().execute("LOCK TABLE account_move IN ROW EXCLUSIVE MODE")
        with patch("gridlock.tryton._PATIENCE", 0):
            try:
                ledger.book(1, ISSUED, setoffs)
            except gridlock.Error as error:
                outcomes.append((error.code, baker.debts()))
        with patch("time.sleep", lambda _: colleague.commit()):
            for _ in range(2):
                ledger.book(1, ISSUED, setoffs)
                outcomes.append((ledger.read()[0], baker.debts()))
    return outcomes


class PostgreSQL(unittest.TestCase):
    def test_a_booking_waits_for_another_posting_and_is_made_once(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        # A process of Tryton's knows one kind of database.
        with server(folder), ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            outcomes = process.submit(book_beside_a_posting, folder).result()
        booked = (1, {BAKER: 200, MILL: 0})
        self.assertEqual(outcomes, [("in_use", {BAKER: 500, MILL: 300}), booked, booked])
