"""Economies with structure at many scales, which a short descent or a short mend should find hard.

They were written without sight of the descent's constants, and no search has seen them but for `ruler`. Keep it so.
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from random import Random

from shapes import MOST_CENTS, USUAL_CENTS, Debt, Shape, between_any, circle, market, path


def either_way(dice: Random, first: int, second: int, cents: float) -> Debt:
    return between_any(dice, [first, second], min(cents, MOST_CENTS))


def nested_markets(dice: Random, n: int) -> list[Debt]:
    """Two halves that trade thinly, and are each made in the same way. No level's ties outweigh the next one's."""

    def debts(firms: Sequence[int]) -> list[Debt]:
        if len(firms) <= 8:
            return market(dice, firms)
        left, right = firms[: len(firms) // 2], firms[len(firms) // 2 :]
        ties = [either_way(dice, dice.choice(left), dice.choice(right), USUAL_CENTS * dice.uniform(1, 9)) for _ in "abcd"]
        return debts(left) + debts(right) + ties

    return debts(range(n))


def necklace(dice: Random, n: int) -> list[Debt]:
    """A ring of small markets of large debts, each of which owes the next two thin ones."""
    beads = [range(first, first + 6) for first in range(0, n - 5, 6)]
    debts = [debt for bead in beads for debt in market(dice, bead, 1000 * USUAL_CENTS)]
    for bead, ahead in pairwise([*beads, beads[0]]):
        debts += [(dice.choice(bead), dice.choice(ahead), USUAL_CENTS * dice.uniform(1, 2)) for _ in "ab"]
    return debts


def ruler(dice: Random, n: int) -> list[Debt]:
    """Two rings with rungs, whose amounts follow the marks of a ruler. So a round of a mend only halves the pieces."""
    half = n // 2

    def cents(place: int) -> float:
        return 2.0**36 / 2.5 ** (place & -place).bit_length() * dice.uniform(1, 1.1)

    debts = [(side + at, side + (at + 1) % half, cents(at + 1 + side % 7)) for side in (0, half) for at in range(half)]
    return debts + [either_way(dice, at, at + half, cents(at + 3)) for at in range(half)]


def spindle(dice: Random, n: int) -> list[Debt]:
    """A band on a circle, whose debts swell from cents to giants and shrink again. Each firm also owes a little back."""

    def cents(firm: int) -> float:
        return 2 ** (21 - 16 * math.cos(2 * math.pi * firm / n) + dice.uniform(-1, 1))

    ahead = [(firm, (firm + step) % n, cents(firm)) for firm in range(n) for step in (1, 3)]
    return ahead + [(firm, (firm - dice.randint(2, 9)) % n, cents(firm) / 8 + 1) for firm in range(n)]


def gasket(dice: Random, n: int) -> list[Debt]:
    """Sierpinski's triangle, in which three firms part any region from the rest."""
    triangles, count = [(0, 1, 2)], 3
    while count + 3 <= n:
        a, b, c = triangles.pop(0)
        ab, bc, ca = range(count, count + 3)
        triangles += [(a, ab, ca), (ab, b, bc), (ca, bc, c)]
        count += 3
    debts = [debt for corners in triangles for debt in circle(dice, dice.sample(corners, 3))]
    return [(debtor, creditor, cents * dice.lognormvariate(0, 2) + 1) for debtor, creditor, cents in debts]


def braid(dice: Random, n: int) -> list[Debt]:
    """A ring of forks, whose ways differ by one debt and together are too wide for the ring."""
    debts, junction, free = [], 0, 1
    while free + 70 < n:
        end, length = free, dice.randint(4, 20)
        free += 1
        for extra in range(3):
            debts += path(dice, [junction, *range(free, free + length + extra), end], USUAL_CENTS * dice.uniform(0.4, 0.9))
            free += length + extra
        junction = end
    return debts + path(dice, [junction, *range(free, n), 0])


def ancestors(dice: Random, n: int) -> list[Debt]:
    """A deep tree of suppliers, in which each firm owes a little to one far above it. The circles nest and compete."""
    parents = [0] + [max(0, firm - dice.randint(1, 4)) for firm in range(1, n)]
    debts: list[Debt] = [(parents[firm], firm, USUAL_CENTS * dice.lognormvariate(1, 0.5)) for firm in range(1, n)]
    for firm in range(1, n):
        above = firm
        for _ in range(min(int(dice.paretovariate(0.6)), 2000)):
            above = parents[above]
        debts.append((firm, above, USUAL_CENTS * dice.lognormvariate(-1, 1) + 1))
    return debts


def stretched_cube(dice: Random, n: int) -> list[Debt]:
    """A hypercube whose debts are four times as large in each further dimension."""
    links = [(firm, firm | 1 << bit, bit) for firm in range(n) for bit in range(n.bit_length()) if not firm >> bit & 1]
    return [either_way(dice, a, b, 50 * 4**bit * dice.uniform(1, 2)) for a, b, bit in links if b < n]


def whirl(dice: Random, n: int) -> list[Debt]:
    """Rings within rings, which turn against each other and are joined by spokes. All debts are round sums."""
    length = math.isqrt(8 * n)
    rings = [range(first, first + length) for first in range(0, n - length + 1, length)]
    links = [link for turn, ring in enumerate(rings) for link in pairwise([*ring, ring[0]][:: (-1) ** turn])]
    spokes = [between_any(dice, [firm, firm + length], USUAL_CENTS) for ring in rings[:-1] for firm in ring]
    return [(debtor, creditor, USUAL_CENTS * dice.randint(1, 3)) for debtor, creditor in links] + spokes


def harvest(dice: Random, n: int) -> list[Debt]:
    """Debts spread from one firm over a long, random net, and gather at another that owes the first a giant sum."""
    links = [(firm, min(n - 1, firm + int(dice.paretovariate(0.8)))) for firm in range(n - 1) for _ in "abc"]
    feeds = [(0, firm) for firm in dice.sample(range(1, n), n // 50)]
    return [(*link, 2 ** dice.uniform(10, 30)) for link in links + feeds] + [(n - 1, 0, MOST_CENTS)]


SCALES: dict[str, Shape] = {
    shape.__name__.replace("_", "-"): shape
    for shape in [nested_markets, necklace, ruler, spindle, gasket, braid, ancestors, stretched_cube, whirl, harvest]
}
