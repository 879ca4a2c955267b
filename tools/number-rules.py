#!/usr/bin/env python3
"""Compares rules for normalising invoice numbers: the table in journal/reading-files/matching-and-importing.md.

The numbering schemes and the retypings are made up. They show what each rule can and cannot
forgive, not how often it happens.
"""
import re
from collections import Counter

SCHEMES = [
    lambda y, m, n: f"INV-{(y * 12 + m) * 40 + n:04}",
    lambda y, m, n: f"{(y * 12 + m) * 40 + n:06}",
    lambda y, m, n: f"{2025 + y}/{m * 40 + n:04}",
    lambda y, m, n: f"RE-{2025 + y}-{m + 1:02}-{n:03}",
    lambda y, m, n: f"{2025 + y}-{m + 1}-{n}",
    lambda y, m, n: f"{'AB'[y]}-{m * 40 + n:03}",
]
RETYPINGS = {
    "case": str.lower,
    "other separator": lambda s: re.sub("[-/]", " ", s),
    "no separator": lambda s: re.sub("[-/]", "", s),
    "label added": lambda s: "Invoice no. " + s,
    "label dropped": lambda s: s.removeprefix("INV-"),
    "first zeros dropped": lambda s: re.sub(r"^(\D*)0+(?=\d)", r"\1", s),
    "inner zeros dropped": lambda s: re.sub(r"(?<=\d[-/])0+(?=\d)", "", s),
}


def plain(s):
    return re.sub("[^A-Z0-9]", "", s.upper())


def unlabelled(s):
    return re.sub(r"^(INVOICE|INV|NO|\W)+(?=\d)", "", s.upper())


def without_label_words(s):
    return re.sub(r"^((INVOICE|INV|NO)(?![A-Z])|\W)+", "", s.upper())


def unpadded(s):
    return re.sub(r"(?<!\d)0+(?=\d)", "", s)


RULES = {
    "exact": lambda s: s,
    "letters and digits": plain,
    "parts, each without zeros": lambda s: tuple(map(unpadded, re.findall(r"[A-Z]+|\d+", unlabelled(s)))),
    "parts, and a label before letters too": lambda s: tuple(
        map(unpadded, re.findall(r"[A-Z]+|\d+", without_label_words(s)))
    ),
    "joined, then without zeros": lambda s: unpadded(plain(unlabelled(s))),
    "digits only": lambda s: unpadded(re.sub(r"\D", "", s)),
}

series = [[scheme(y, m, n) for y in range(2) for m in range(12) for n in range(1, 41)] for scheme in SCHEMES]
print("| Rule |", " | ".join(RETYPINGS), "| numbers that collide |")
for name, rule in RULES.items():
    cells = []
    for retype in RETYPINGS.values():
        changed = [s for numbers in series for s in numbers if retype(s) != s]
        cells.append(f"{sum(rule(s) == rule(retype(s)) for s in changed) / len(changed):.0%}")
    collisions = sum(n for numbers in series for n in Counter(map(rule, numbers)).values() if n > 1)
    print(f"| {name} |", " | ".join(cells), f"| {collisions} of {sum(map(len, series))} |")
