"""Economies whose optimum is known by construction. `rehearse` runs the servers' circuit in the clear."""
import csv

from ..cooperative import write
from . import scene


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
