#!/usr/bin/env python3
"""optimum.py ECONOMY.csv: prints the largest possible sum of setoffs, in cents.

This is the reference for every figure about cleared value, so it shares nothing with the Rust code:
pandas reads the file and OR-Tools solves it. Needs `pip install ortools pandas`.
"""
import sys

import numpy as np
import pandas as pd
from ortools.graph.python.min_cost_flow import SimpleMinCostFlow


def confirmed_invoices(path):
    """The rows on which two different firms agree. A repeated row is one invoice."""
    table = pd.read_csv(path, dtype=str, keep_default_na=False)
    keep = table.debtor != table.creditor
    for column in ("debtor_confirms", "creditor_confirms"):
        if column in table:
            keep &= table[column] != "0"
    if "creditor_amount_cents" in table:
        keep &= (table.creditor_amount_cents == table.amount_cents) | (table.creditor_amount_cents == "")
    table = table.loc[keep, ["invoice", "debtor", "creditor", "amount_cents"]].drop_duplicates()
    return table.astype({"amount_cents": np.int64})


def optimum(path):
    invoices = confirmed_invoices(path)
    if invoices.empty:
        return 0
    numbers, firms = pd.factorize(pd.concat([invoices.debtor, invoices.creditor]))
    invoices["debtor"], invoices["creditor"] = np.split(numbers, 2)
    pairs = invoices.groupby(["debtor", "creditor"], as_index=False).amount_cents.sum()
    debtors, creditors, cents = (pairs[column].to_numpy() for column in ("debtor", "creditor", "amount_cents"))

    # The debt that remains is a cheapest flow from net debtors to net creditors.
    net = np.zeros(len(firms), np.int64)
    np.add.at(net, debtors, cents)
    np.subtract.at(net, creditors, cents)
    solver = SimpleMinCostFlow()
    arcs = solver.add_arcs_with_capacity_and_unit_cost(debtors, creditors, cents, np.ones_like(cents))
    solver.set_nodes_supplies(np.arange(len(firms)), net)
    status = solver.solve()
    if status != solver.OPTIMAL:
        sys.exit(f"{path}: OR-Tools ended with {status}. Are the sums too large for 64 bits?")
    return sum((cents - solver.flows(arcs)).tolist())


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print(optimum(sys.argv[1]))
