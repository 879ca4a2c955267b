#!/usr/bin/env python3
"""optimum.py ECONOMY.csv [SETOFFS.csv]

Prints the largest possible sum of setoffs, in cents. Given a result as well, it checks it and
prints its sum on a second line.

This is the reference for every figure about cleared value, so it shares nothing with the Rust code:
pandas reads the files and OR-Tools solves. Needs `pip install ortools pandas`.
"""
import sys

import numpy as np
import pandas as pd
from ortools.graph.python.min_cost_flow import SimpleMinCostFlow


def read_economy(path):
    """The rows with firms as numbers, and with 0 cents unless two different firms agree."""
    table = pd.read_csv(path, dtype=str, keep_default_na=False)
    table["debtor"], table["creditor"] = np.split(pd.factorize(pd.concat([table.debtor, table.creditor]))[0], 2)
    agreed = table.debtor != table.creditor
    for column in ("debtor_confirms", "creditor_confirms"):
        book = table[table[column] != "0"] if column in table else table
        # An invoice that one book lists twice is left out.
        once = ~book.duplicated(["invoice", "debtor", "creditor"], keep=False)
        agreed &= once.reindex(table.index, fill_value=False)
    if "creditor_amount_cents" in table:
        agreed &= (table.creditor_amount_cents == table.amount_cents) | (table.creditor_amount_cents == "")
    return table[["invoice", "debtor", "creditor"]].assign(cents=table.amount_cents.astype(np.int64) * agreed)


def net_debts(debtors, creditors, cents):
    net = np.zeros(max(debtors.max(initial=0), creditors.max(initial=0)) + 1, np.int64)
    np.add.at(net, debtors, cents)
    np.subtract.at(net, creditors, cents)
    return net


def optimum(path):
    """The debt that remains is a cheapest flow from net debtors to net creditors."""
    invoices = read_economy(path)
    pairs = invoices[invoices.cents > 0].groupby(["debtor", "creditor"], as_index=False).cents.sum()
    if pairs.empty:
        return 0
    debtors, creditors, cents = (pairs[column].to_numpy() for column in ("debtor", "creditor", "cents"))
    net = net_debts(debtors, creditors, cents)
    solver = SimpleMinCostFlow()
    arcs = solver.add_arcs_with_capacity_and_unit_cost(debtors, creditors, cents, np.ones_like(cents))
    solver.set_nodes_supplies(np.arange(len(net)), net)
    status = solver.solve()
    if status != solver.OPTIMAL:
        sys.exit(f"{path}: OR-Tools ended with {status}. Are the sums too large for 64 bits?")
    return sum((cents - solver.flows(arcs)).tolist())


def checked_total(economy_path, setoffs_path):
    """The sum of a result's setoffs. Exits if the result is not valid."""
    invoices = read_economy(economy_path)
    result = pd.read_csv(setoffs_path, dtype={"invoice": str, "setoff_cents": np.int64}, keep_default_na=False)
    setoffs = result.setoff_cents.to_numpy()
    if not np.array_equal(result.invoice, invoices.invoice):
        sys.exit(f"{setoffs_path}: its rows are not those of {economy_path}")
    if ((setoffs < 0) | (setoffs > invoices.cents)).any():
        sys.exit(f"{setoffs_path}: a setoff exceeds what both sides confirmed")
    if net_debts(invoices.debtor.to_numpy(), invoices.creditor.to_numpy(), setoffs).any():
        sys.exit(f"{setoffs_path}: a firm's net position changes")
    return sum(setoffs.tolist())


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    print(optimum(sys.argv[1]))
    if len(sys.argv) == 3:
        print(checked_total(*sys.argv[1:]))
