"""Honest economies of awkward shapes, on which a solver has gone wrong before. `quality.py` takes their names."""

import csv
from collections.abc import Callable, Sequence
from itertools import pairwise
from pathlib import Path
from random import Random

Debt = tuple[int, int, float]
"""A debtor, a creditor and an amount in cents."""
Shape = Callable[[Random, int], list[Debt]]
"""Makes the debts among so many firms."""

USUAL_CENTS = 100_000
MOST_CENTS = 2**40 - 1


def path(dice: Random, firms: Sequence[int], cents: float = USUAL_CENTS) -> list[Debt]:
    return [(debtor, creditor, cents * dice.uniform(1, 1.2)) for debtor, creditor in pairwise(firms)]


def circle(dice: Random, firms: Sequence[int], cents: float = USUAL_CENTS) -> list[Debt]:
    return path(dice, [*firms, firms[0]], cents)


def between_any(dice: Random, firms: Sequence[int], cents: float) -> Debt:
    debtor, creditor = dice.sample(firms, 2)
    return debtor, creditor, cents


def market(dice: Random, firms: Sequence[int], cents: float = USUAL_CENTS) -> list[Debt]:
    return [between_any(dice, firms, cents * dice.lognormvariate(0, 1) + 1) for _ in range(5 * len(firms))]


def ring(dice: Random, n: int) -> list[Debt]:
    """Each firm owes the next."""
    return circle(dice, range(n))


def shortcut(dice: Random, n: int) -> list[Debt]:
    """A ring in which the second firm also owes the first."""
    return [*ring(dice, n), (1, 0, 1.5 * USUAL_CENTS)]


def back_debts(dice: Random, n: int) -> list[Debt]:
    """A ring in which one firm in ten also owes a firm a few steps behind it."""
    back = [(firm, (firm - dice.randint(1, 5)) % n, USUAL_CENTS * dice.uniform(0.2, 2)) for firm in range(0, n, 10)]
    return ring(dice, n) + back


def chords(dice: Random, n: int) -> list[Debt]:
    """A ring, and five debts between any of its firms."""
    return ring(dice, n) + [between_any(dice, range(n), USUAL_CENTS * dice.uniform(0.2, 2)) for _ in range(5)]


def petals(dice: Random, n: int) -> list[Debt]:
    """Five rings of different amounts through one firm."""
    return [debt for k in range(1, 6) for debt in circle(dice, [0, *range(k, n, 5)], k * USUAL_CENTS)]


def theta(dice: Random, n: int) -> list[Debt]:
    """Two ways from one firm to another, of which the shorter is wider, and one way back."""
    first, second = max(3, n // 6), n // 3 + 2
    short = path(dice, [0, *range(2, first), 1], 2 * USUAL_CENTS)
    return short + path(dice, [0, *range(second, n), 1]) + path(dice, [1, *range(first, second), 0])


def ladder(dice: Random, n: int) -> list[Debt]:
    """Two rings side by side, with rungs in either direction."""
    half = n // 2
    rungs = [between_any(dice, [firm, firm + half], USUAL_CENTS * dice.uniform(0.1, 1)) for firm in range(half)]
    return circle(dice, range(half)) + circle(dice, range(half, 2 * half)) + rungs


def tax_office(dice: Random, n: int) -> list[Debt]:
    """A ring whose firms all owe more to three firms that owe nothing."""
    taxes = [(firm, office, USUAL_CENTS * dice.uniform(2, 9)) for firm in range(3, n) for office in range(3)]
    return circle(dice, range(3, n)) + taxes


def supplied(dice: Random, n: int) -> list[Debt]:
    """A ring whose firms are owed more by the firms of a second ring."""
    half = n // 2
    supplies = [(firm, dice.randrange(half), USUAL_CENTS * dice.uniform(2, 9)) for firm in range(half, n)]
    return circle(dice, range(half)) + circle(dice, range(half, n)) + supplies


def loop_on_market(dice: Random, n: int) -> list[Debt]:
    """A chain that leaves a market and comes back to it."""
    return market(dice, range(n // 4 + 1)) + path(dice, [0, *range(n // 4 + 1, n), 1])


def giants(dice: Random, n: int) -> list[Debt]:
    """A market of small debts, and a circle of four giant ones whose firms have still larger ones elsewhere."""
    links = [link for firm in range(4) for other in (4, 5) for link in [(firm, other), (other + 2, firm)]]
    return market(dice, range(n), 1000) + circle(dice, range(4), 1e11) + [(*link, 9e11) for link in links]


def giant_tangle(dice: Random, n: int) -> list[Debt]:
    """A market of small debts, and six of its firms with giant debts among them."""
    among_six = [between_any(dice, range(6), 1e11 * dice.uniform(0.1, 1)) for _ in range(14)]
    return market(dice, range(n), 1000) + among_six


def few_circles(dice: Random, n: int) -> list[Debt]:
    """Eight junctions, joined at random by twenty chains."""
    debts = []
    for start, end in pairwise([8, *sorted(dice.choices(range(8, n + 1), k=19)), n]):
        first, last = dice.sample(range(8), 2)
        debts += path(dice, [first, *range(start, end), last], USUAL_CENTS * dice.lognormvariate(0, 1))
    return debts


def band(dice: Random, n: int) -> list[Debt]:
    """Firms on a circle, each of which owes two of the next four."""
    links = [(firm, (firm + step) % n) for firm in range(n) for step in dice.sample(range(1, 5), 2)]
    return [(*link, USUAL_CENTS * dice.lognormvariate(0, 0.5)) for link in links]


def sparse(dice: Random, n: int) -> list[Debt]:
    """Three debts for every two firms, between anybody and of any size."""
    return [between_any(dice, range(n), 2 ** dice.uniform(7, 36)) for _ in range(3 * n // 2)]


def tangle(dice: Random, n: int) -> list[Debt]:
    """Each firm owes three others 10 to 80 of the largest invoices."""
    links = [(firm, other) for firm in range(n) for other in dice.sample(range(n), 3)]
    return [(*link, MOST_CENTS) for link in links for _ in range(dice.randint(10, 80))]


def giant_band(dice: Random, n: int) -> list[Debt]:
    """A one-way band of giant debts, whose circles all pass through a market's small ones."""
    small = range(n // 3)
    debts = market(dice, small)
    for firm in range(n // 3, n):
        debts += [(firm, firm + step, MOST_CENTS >> dice.randrange(20)) for step in (1, 2, 4) if firm + step < n]
        debts += [(dice.choice(small), firm, USUAL_CENTS), (firm, dice.choice(small), USUAL_CENTS)]
    return debts


def ring_in_bands(dice: Random, n: int) -> list[Debt]:
    """A ring with four bands of larger debts leading out of it, and four into it. Half of the firms prolong those."""
    length, tail = max(2, n // 34), n // 4
    out_tail, in_tail = range(17 * length, 17 * length + tail), range(17 * length + tail, 17 * length + 2 * tail)
    links = [*pairwise(out_tail), *pairwise(in_tail)]
    for number in range(8):
        first, leads_out = length * (1 + 2 * number), number < 4
        for place in range(2 * length):
            firm, step = first + place, place // 2
            links.append((step, firm) if leads_out else (firm, step))
            if step + 1 < length:
                links += [(firm, first + 2 * (step + 1) + lane) for lane in range(2)]
            if step == (length - 1 if leads_out else 0):
                links.append((firm, out_tail[0]) if leads_out else (in_tail[-1], firm))
    return ring(dice, length) + [debt for link in links for debt in path(dice, link, 4 * USUAL_CENTS)]


RINGS = [ring, shortcut, back_debts, chords, petals, theta, ladder, tax_office, supplied, band, ring_in_bands]
OTHERS = [loop_on_market, few_circles, sparse, giants, giant_tangle, tangle, giant_band]
SHAPES: dict[str, Shape] = {shape.__name__.replace("_", "-"): shape for shape in RINGS + OTHERS}


def write_shape(name: str, firms: int, seed: int, out: Path, shapes: dict[str, Shape] = SHAPES) -> None:
    """Writes an economy, with its firms in a random order."""
    dice = Random(f"{name} {firms} {seed}")
    debts = [debt for debt in shapes[name](dice, firms) if debt[0] != debt[1]]
    count = 1 + max(max(debtor, creditor) for debtor, creditor, _ in debts)
    names = dice.sample(range(count), count)
    with out.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["invoice", "debtor", "creditor", "amount_cents"])
        for number, (debtor, creditor, cents) in enumerate(debts):
            writer.writerow([number, f"f{names[debtor]}", f"f{names[creditor]}", int(cents)])
