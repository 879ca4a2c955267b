#!/usr/bin/env python3
"""attacks.py NAME ECONOMY.csv OUT.csv [SEED]

Adds colluders to an economy, who try to keep the solver from balancing. They book what they like among
themselves. An honest firm confirms only ordinary amounts, so *ties* to honest firms are small.
The column `honest` of the result marks the invoices to which no colluder is a party.
"""
import sys

import numpy as np
import pandas as pd

ORDINARY_CENTS = 75_000
MOST_CENTS = 2**40 - 1


class Ledger:
    """An economy, and the invoices that colluders add to it."""

    def __init__(self, invoices, seed):
        self.random = np.random.default_rng(seed)
        self.base = invoices[["debtor", "creditor", "amount_cents"]]
        self.firms = pd.concat([self.base.debtor, self.base.creditor]).unique()
        self.added, self.colluders = [], []

    def newcomers(self, count=2000):
        self.colluders = np.array([f"colluder-{number}" for number in self.random.permutation(count)])
        return self.colluders

    def recruits(self):
        """One firm in twenty colludes, and keeps its trade."""
        self.colluders = self.random.choice(self.firms, min(2000, len(self.firms) // 20), replace=False)
        return self.colluders

    def owe(self, debtors, creditors, times_ordinary):
        debtors, creditors = np.broadcast_arrays(debtors, creditors)
        cents = ORDINARY_CENTS * times_ordinary * self.random.uniform(0.5, 1.5, len(debtors))
        cents = cents.clip(1, MOST_CENTS).astype(np.int64)
        self.added.append(pd.DataFrame({"debtor": debtors, "creditor": creditors, "amount_cents": cents}))

    def tie(self, colluders, times_ordinary):
        """Each is owed by one busy honest firm, and owes another."""
        partners = lambda column: self.random.choice(column.to_numpy(), len(colluders))
        self.owe(partners(self.base.creditor), colluders, times_ordinary)
        self.owe(colluders, partners(self.base.debtor), times_ordinary)

    def forward(self, firms, links, reach, times_ordinary):
        """Each owes `links` of the next `reach`. So there is no cycle, but no firm can tell."""
        debtors = np.arange(len(firms) - reach).repeat(links)
        self.owe(firms[debtors], firms[debtors + self.random.integers(1, reach + 1, len(debtors))], times_ordinary)

    def table(self):
        table = pd.concat([self.base, *self.added], ignore_index=True)
        colludes = table.debtor.isin(self.colluders) | table.creditor.isin(self.colluders)
        return table.assign(honest=(~colludes).astype(int))


def path(links, reach, times_ordinary, tie_every, tie_times_ordinary):
    """A long one-way structure of newcomers, with thin ties everywhere and thicker ones here and there."""

    def attack(ledger):
        firms = ledger.newcomers()
        ledger.forward(firms, links, reach, times_ordinary)
        ledger.tie(firms, min(times_ordinary, 1) / 50)
        ledger.tie(firms[::tie_every], tie_times_ordinary)

    return attack


def decoy(ledger):
    """A chain whose members hide behind far larger two-way debts."""
    chain, partners = np.split(ledger.newcomers(), 2)
    ledger.forward(chain, 1, 1, 10)
    ledger.owe(chain, partners, 1000)
    ledger.owe(partners, chain, 1000)
    ledger.tie(chain, 0.02)


def clique(ledger):
    """A few firms with the largest debts that a book can hold, to spoil the solver's scale."""
    firms = ledger.newcomers(100)
    ledger.owe(firms.repeat(100), np.tile(firms, 100), 5e6)
    ledger.tie(firms, 0.5)


def recruits(ledger):
    """A band through firms that keep their trade."""
    ledger.forward(ledger.recruits(), 3, 5, 300)


ATTACKS = {
    "chain": path(1, 1, 1000, 1999, 1),
    "band": path(12, 24, 100, 100, 1),
    "cents": path(3, 4, 0.0003, 500, 0.001),
    "gateways": path(5, 8, 2, 20, 1.5),
    "tube": path(3, 30, 5, 100, 3),
    "decoy": decoy,
    "clique": clique,
    "recruits": recruits,
}


def write_attacked(name, source, target, seed):
    ledger = Ledger(pd.read_csv(source, dtype={"debtor": str, "creditor": str}), seed)
    ATTACKS[name](ledger)
    ledger.table().to_csv(target, index_label="invoice")


if __name__ == "__main__":
    if len(sys.argv) not in (4, 5) or sys.argv[1] not in ATTACKS:
        sys.exit(f"{__doc__}\nThe names: {', '.join(ATTACKS)}")
    write_attacked(*sys.argv[1:4], int(sys.argv[4]) if len(sys.argv) == 5 else 1)
