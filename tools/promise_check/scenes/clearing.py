"""Economies whose optimum is known, by construction or from OR-Tools. `rehearse` runs the servers' circuit in the clear."""
import csv
import os
import subprocess
import sys

from ..cooperative import write
from . import scene

OPTIMUM = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../optimum.py")


def giants_beside_small_debts():
    """In the circle of three, each firm also has larger debts and claims that lead nowhere."""
    debts = [(f"s{i}", f"s{(i + step) % 8}", 1000) for i in range(8) for step in (1, 2, 3)]
    for i in range(3):
        debts.append((f"g{i}", f"g{(i + 1) % 3}", 10**10))
        debts += [(f"g{i}", f"sink{j}", 2 * 10**10) for j in range(2)]
        debts += [(f"source{j}", f"g{i}", 2 * 10**10) for j in range(2)]
    return debts, 24 * 1000 + 3 * 10**10


def ring(firms):
    return [(f"f{i}", f"f{(i + 1) % firms}", 100_000 + i * 7919 % 20_000) for i in range(firms)]


def ring_that_owes_a_tax_office():
    return ring(100) + [(f"f{i}", "office", 300_000) for i in range(100)], 100 * 100_000


def ring_with_a_shortcut():
    """The best that can be had is the whole ring."""
    return ring(1000) + [("f1", "f0", 150_000)], 1000 * 100_000


@scene("clearing", minutes=2)
def honest_shapes(c):
    for shape in giants_beside_small_debts, ring_that_owes_a_tax_office, ring_with_a_shortcut:
        debts, optimum = shape()
        rows = "".join(f"{number},{debtor},{creditor},{cents}\n" for number, (debtor, creditor, cents) in enumerate(debts))
        write("economy.csv", "invoice,debtor,creditor,amount_cents\n" + rows)
        c.need(c.run("rehearse", "--invoices", "economy.csv", "--out", "out.csv", seconds=600))
        total = sum(int(row["setoff_cents"]) for row in csv.DictReader(open("out.csv")))
        c.expect("P13", total == optimum, f"{shape.__name__} clears {total} cents of {optimum}")


def optimum_of(economy):
    return int(subprocess.check_output([sys.executable, OPTIMUM, economy]))


def optimum_and_total(setoffs):
    return map(int, subprocess.check_output([sys.executable, OPTIMUM, "economy.csv", setoffs]).split())


def check_the_first_audit(c):
    c.require("P8", c.simulate("fetch", "--run", 1, "--out", "got.csv"), "not every firm can fetch")
    optimum, total = optimum_and_total("got.csv")
    audit = c.run("--json", "charter", "audit", "--charter", "charter.toml", "--key", "auditor.key", "--run", 1).value
    c.record.add("figures", optimum=optimum, audit=audit)
    what = f"{total} cents of {optimum} were set off, and the auditor is told {audit}"
    c.expect("P40", audit["total_cents"] == total <= optimum <= audit["upper_bound_cents"], what)
    c.expect("P94", audit["fell_back"] or total >= 0.99 * optimum, what)
    return optimum, total, what


@scene("clearing", minutes=2)
def ordinary_economies(c):
    for kind in "market", "wild", "tiers", "deep", "regions", "nightly":
        c.need(c.run("generate", "--economy", kind, "--firms", 300, "--invoices", 9000, "--seed", c.options.seed,
                     "--out", "economy.csv"))
        c.need(c.run("rehearse", "--invoices", "economy.csv", "--out", "out.csv", "--seed", f"{c.options.seed:x}", seconds=600))
        optimum, total = optimum_and_total("out.csv")
        c.record.add("figures", economy=kind, optimum=optimum, total=total)
        c.expect("P35", total >= optimum * (1 - 1e-4), f"`{kind}` clears {total} cents of {optimum}")


@scene("clearing", minutes=3)
def a_night_until_optimal(c):
    c.open(is_audited=True)
    [a] = c.enrol("A")
    modes = a("status").value["modes"]
    c.expect("P93", not modes["gives_reasons"] and "until" not in str(modes), f"by default, a firm is told of {modes}")
    c.populate(30, 300)
    c.need(c.simulate("send"))
    c.need(c.operators("close", "--run", 1, "--until-optimal"))
    c.closed = 1
    c.published()
    optimum, total, what = check_the_first_audit(c)
    c.expect("P35", total >= optimum * (1 - 1e-4), what)
