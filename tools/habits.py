#!/usr/bin/env python3
"""How much is settled twice, by firms that look at Gridlock only now and then. Usage: habits.py ECONOMY.csv [SEED]

A model in the clear, with OR-Tools as the solver. Invoices are drawn from the economy's rows over 150 days, and what
remains of each is paid by bank 20 to 70 days after its issue. Each firm sends its open invoices and reads its statements
on one day in seven. A setoff is settled twice if the debtor pays before it has read of it. The last 75 nights count.
`last_day` is the rule of crates/client/src/choices.rs.
"""
import sys
from dataclasses import dataclass

import numpy as np
import pandas as pd
from ortools.graph.python.min_cost_flow import SimpleMinCostFlow

NIGHTS, WEEK, NEVER = 150, 7, 10**6


@dataclass
class Habit:
    name: str
    stands_days: int = 30
    drop_out_days: int | None = None
    pays_within: int = 0  # so many days before or after the day that the debtor gave
    skips: float = 0  # the share of its looks that a firm misses


HABITS = [
    Habit("nothing chosen", drop_out_days=7),
    Habit("no bill drops out"),
    Habit("book stands 7 days", 7),
    Habit("and bills drop out 1 day before", 7, 1),
    Habit("and bills drop out 7 days before", 7, 7),
    Habit("the same, paying within 3 days of it", 7, 7, pays_within=3),
    Habit("the same, with 10 days", 7, 10, pays_within=3),
    Habit("7 and 7, missing one look in ten", 7, 7, skips=0.1),
    Habit("the same, with 14 days", 7, 14, skips=0.1),
]


def last_day(habit, listed_on, pay_day):
    stands = listed_on + habit.stands_days
    if habit.drop_out_days is None or pay_day is None:
        return stands
    was_not_paid = listed_on > pay_day + habit.drop_out_days
    return np.minimum(stands, np.where(was_not_paid, NEVER, pay_day - habit.drop_out_days))


def largest_setoff(debtors, creditors, cents):
    """Each invoice's setoff. Those of one pair of firms are served in the order given."""
    accounts = pd.DataFrame(dict(debtor=debtors, creditor=creditors, cents=cents)).groupby(["debtor", "creditor"])
    sums, solver = accounts.cents.sum(), SimpleMinCostFlow()
    ends = [sums.index.get_level_values(level).to_numpy() for level in (0, 1)]
    arcs = solver.add_arcs_with_capacity_and_unit_cost(*ends, sums.to_numpy(), np.full(len(sums), -1))
    assert solver.solve() == solver.OPTIMAL
    return (solver.flows(arcs)[accounts.ngroup()] - (accounts.cents.cumsum() - cents)).clip(0, cents).to_numpy()


def play(economy, habit, seed):
    random = np.random.default_rng(seed)
    firms, ids = pd.factorize(pd.concat([economy.debtor, economy.creditor]))
    rows = random.integers(len(economy), size=len(economy) * NIGHTS // 45)
    debtors, creditors = firms.reshape(2, -1)[:, rows]
    amounts = economy.amount_cents.to_numpy()[rows]
    issued = random.integers(NIGHTS, size=len(rows))
    paid = issued + random.integers(20, 71, size=len(rows))
    weekday = random.integers(WEEK, size=len(ids))
    given = paid + random.integers(-habit.pays_within, habit.pays_within + 1, size=len(rows))

    # For each day and firm, the day of its latest look.
    days = np.arange(NIGHTS + 71)[:, None]
    looks = (days % WEEK == weekday) & (random.random((len(days), len(ids))) >= habit.skips)
    latest = np.maximum.accumulate(np.where(looks, days, -NEVER))

    remaining, by_due_date, set_off, twice = amounts.copy(), np.argsort(given, kind="stable"), 0, 0
    for night in range(NIGHTS):
        takes_part = remaining > 0
        for sent, pay_day in [(latest[night, debtors], given), (latest[night, creditors], None)]:
            takes_part &= (issued <= sent) & (sent < paid) & (night <= last_day(habit, sent, pay_day))
        chosen = by_due_date[takes_part[by_due_date]]
        if len(chosen) == 0:
            continue
        cents = largest_setoff(debtors[chosen], creditors[chosen], remaining[chosen])
        remaining[chosen] -= cents
        if night >= NIGHTS // 2:
            set_off += cents.sum()
            twice += cents[latest[paid[chosen], debtors[chosen]] <= night].sum()
    return set_off / amounts[issued >= NIGHTS // 2].sum(), twice / set_off


if __name__ == "__main__":
    economy, seed = pd.read_csv(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 1
    for habit in HABITS:
        cleared, twice = play(economy, habit, seed)
        print(f"{habit.name:40} {cleared:6.1%} of what was invoiced is set off, {twice:6.2%} of that settled twice", flush=True)
