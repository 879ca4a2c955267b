#!/usr/bin/env python3
"""optimum.py ECONOMY.csv [SETOFFS.csv]

Prints the largest possible sum of setoffs, in cents. Given a result as well, it checks it and
prints its sum on a second line.

This is the reference for every figure about cleared value, so it shares nothing with the Rust code:
pandas reads the files and OR-Tools solves. Needs `pip install ortools pandas`.
`python3 -m doctest optimum.py` tests it.
"""
import sys

import numpy as np
import pandas as pd
from ortools.graph.python.min_cost_flow import SimpleMinCostFlow

CAP_CENTS = 2**40 - 1  # The most that all of one firm's debts to another can set off in a night.


def read_economy(path):
    """The rows with firms as numbers, and with the cents that may be set off on each.

    Rows with one id, debtor and creditor are one invoice. It counts, on the debtor's row, if two
    different firms each list it exactly once, with the same amount.

    >>> import io
    >>> rows = "twice,a,b,7,1,1 twice,a,b,8,0,1 split,a,b,5,0,1 split,a,b,5,1,0 twice,b,a,9,1,1"
    >>> header = "invoice,debtor,creditor,amount_cents,debtor_confirms,creditor_confirms"
    >>> read_economy(io.StringIO("\\n".join([header, *rows.split()]))).cents.tolist()
    [0, 0, 0, 5, 9]
    """
    table = pd.read_csv(path, dtype=str, keep_default_na=False)
    table["debtor"], table["creditor"] = np.split(pd.factorize(pd.concat([table.debtor, table.creditor]))[0], 2)
    invoice = table.groupby(["invoice", "debtor", "creditor"], sort=False).ngroup().to_numpy(np.int64)
    cents = table.amount_cents.to_numpy(np.int64)
    stated = table.get("creditor_amount_cents", table.amount_cents)
    creditor_cents = stated.where(stated != "", table.amount_cents).to_numpy(np.int64)
    by_debtor, by_creditor = (
        (table[column] != "0").to_numpy(bool) if column in table else np.ones(len(table), bool)
        for column in ("debtor_confirms", "creditor_confirms")
    )

    is_listed_once = (np.bincount(invoice, by_debtor) == 1) & (np.bincount(invoice, by_creditor) == 1)
    due_cents = np.zeros(len(table), np.int64)
    due_cents[invoice[by_creditor]] = creditor_cents[by_creditor]
    counts = by_debtor & is_listed_once[invoice] & (due_cents[invoice] == cents) & (table.debtor != table.creditor)
    return table[["invoice", "debtor", "creditor"]].assign(cents=cents * counts)


def net_debts(debtors, creditors, cents):
    net = np.zeros(max(debtors.max(initial=0), creditors.max(initial=0)) + 1, np.int64)
    np.add.at(net, debtors, cents)
    np.subtract.at(net, creditors, cents)
    return net


def cheapest_setoffs(pairs: pd.DataFrame, costs: np.ndarray) -> np.ndarray:
    """The debt that remains is a cheapest flow from net debtors to net creditors."""
    debtors, creditors, cents = (pairs[column].to_numpy() for column in ("debtor", "creditor", "cents"))
    net = net_debts(debtors, creditors, cents)
    solver = SimpleMinCostFlow()
    arcs = solver.add_arcs_with_capacity_and_unit_cost(debtors, creditors, cents, costs)
    solver.set_nodes_supplies(np.arange(len(net)), net)
    status = solver.solve()
    if status != solver.OPTIMAL:
        sys.exit(f"OR-Tools ended with {status}. Are the sums too large for 64 bits?")
    return cents - solver.flows(arcs)


def optimum(invoices):
    pairs = invoices[invoices.cents > 0].groupby(["debtor", "creditor"], as_index=False).cents.sum()
    pairs["cents"] = pairs.cents.clip(upper=CAP_CENTS)
    return 0 if pairs.empty else sum(cheapest_setoffs(pairs, np.ones(len(pairs), np.int64)).tolist())


def left_to_honest_firms(invoices: pd.DataFrame, is_honest: np.ndarray) -> int:
    """The least that any optimum sets off on the marked invoices.

    A circle has fewer debts than there are firms, so a cent more in all outweighs every tie-break.
    """
    marked = invoices.assign(honest=is_honest)[invoices.cents > 0]
    pairs = marked.groupby(["debtor", "creditor", "honest"], as_index=False).cents.sum()
    pairs["cents"] = pairs.cents.clip(upper=CAP_CENTS)
    honest = pairs.honest.to_numpy(bool)
    firms = 1 + max(pairs.debtor.max(), pairs.creditor.max())
    return sum(cheapest_setoffs(pairs, firms + 1 - honest.astype(np.int64))[honest].tolist())


def checked_setoffs(invoices, setoffs_path):
    """A result's setoffs. Exits if they are not valid."""
    result = pd.read_csv(setoffs_path, dtype={"invoice": str, "setoff_cents": np.int64}, keep_default_na=False)
    setoffs = result.setoff_cents.to_numpy()
    if not np.array_equal(result.invoice, invoices.invoice):
        sys.exit(f"{setoffs_path}: its rows are not those of the economy")
    if ((setoffs < 0) | (setoffs > invoices.cents)).any():
        sys.exit(f"{setoffs_path}: a setoff exceeds what both sides confirmed")
    if net_debts(invoices.debtor.to_numpy(), invoices.creditor.to_numpy(), setoffs).any():
        sys.exit(f"{setoffs_path}: a firm's net position changes")
    return setoffs


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    economy = read_economy(sys.argv[1])
    print(optimum(economy))
    if len(sys.argv) == 3:
        print(sum(checked_setoffs(economy, sys.argv[2]).tolist()))
