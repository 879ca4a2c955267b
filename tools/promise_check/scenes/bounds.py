"""Accounts and runs that are larger than a night can take."""
import os
import time

from ..cooperative import ALL, Cooperative, wait, write
from ..judge import CAP
from . import scene


@scene("bounds", minutes=2)
def accounts_beyond_the_cap(c: Cooperative) -> None:
    c.open()
    firms = c.enrol("A", "B")
    debts = c.owe([("A", "B", 1, CAP), ("A", "B", 2, 4 * 10**11), ("B", "A", 3, 8 * 10**11), ("B", "A", 4, 7 * 10**11)])
    for firm in firms:
        firm.save(debts)
    for cents in CAP, 4 * 10**11:
        c.night()
        totals = [firm.statement(c.closed)["payables"]["setoff_cents"] for firm in firms]
        c.expect("P158", totals == [cents] * 2, f"run {c.closed} set off {totals} cents, and not {cents}")


@scene("bounds", minutes=4, is_slow=True)
def a_run_of_over_twice_the_memory(c: Cooperative) -> None:
    os.chmod(write("limited", f'#!/bin/sh\nexec prlimit --data={1700 << 20} {c.options.gridlock} "$@"\n'), 0o755)
    c.programs = dict.fromkeys(ALL, os.path.abspath("limited"))
    c.open()
    a, b = c.enrol("A", "B")
    debts = [("A", "B", 1, 10_000), ("B", "A", 2, 7_000)]
    a.save(debts)
    b.save(debts)
    large = c.enrol(*(f"H{it}" for it in range(6)), quota=1 << 20)
    for firm in large:
        c.need(firm("padding", "--at-least", 250_000, "--hide-partners"))
        firm.save([(firm.id, "A", 1, 100)])
    c.close()

    def phases() -> list[str]:
        return [it["run"]["phase"] for it in c.status().values() if it["run"]]

    do_all_say_why = wait(lambda: sum("lack of memory" in it for it in phases()) == 7, 120)
    c.expect("P159", do_all_say_why, f"not all say that they lack memory: {phases()}")
    time.sleep(20)
    c.require("P78 P159", all(map(c.is_up, ALL)), "the run has killed a server")
    for firm in large:
        c.need(c.operators("suspend", "--id", firm.id))
        c.need(c.operators("replace-key", "--id", firm.id, "--firm-key", firm.key, "--max-slots", 8))
    c.require("P69", c.operators("abandon", "--run", 1), "the run cannot be abandoned")
    c.firms = [a, b]
    c.night("P73 P159")
    c.expect("P69", a.set_off(2, 1) == 7_000, "the honest books did not stay")
