#!/usr/bin/env python3
"""Prints a table of how much of the optimum the circuit clears, and what that costs.

    tools/quality.py --suite thin attacks --firms 10000 --seeds 1 2 3 --jobs 4
    tools/quality.py --economies market plane:3+any-size nightly/tube --mode until-balanced
    tools/quality.py --economies regions:60 --nights 30
    tools/quality.py --files my-economy.csv --mode until-optimal --max-blocks 20

An economy is a shape of shapes.py or scales.py, or a kind of `gridlock generate`. After `:` may come its invoices a firm (30 otherwise), after
each `+` a flag, and after `/` an attack of attacks.py. A seed names the economy and the solver's coins.

Each result is checked here, and compared with the optimum from OR-Tools. Under an attack only invoices
between honest firms count, against the least that any exact optimum leaves them, so a share may exceed 100%.
Needs a release build and `pip install ortools pandas`.
"""
import argparse
import itertools
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd

from attacks import ATTACKS, write_attacked
from optimum import checked_setoffs, left_to_honest_firms, optimum, read_economy
from scales import SCALES
from shapes import SHAPES, write_shape

ROOT = Path(__file__).resolve().parent.parent
COLUMNS = ["economy", "invoices", "share of optimum", "lost", "ANDs an invoice", "layers", "notes"]
SUITES = {
    "ordinary": ["market", "tiers", "regions", "nightly"],
    "real": ["payments:15", "wild-payments:15", "spot"],
    "thin": "line:15 river:15 plane:12 plane:3 plane:6+any-size uniform:1.5 uniform:4+any-size circle deep".split(),
    "shapes": list(SHAPES),
    "scales": list(SCALES),
    "attacks": [f"{kind}/{attack}" for kind in ("market", "nightly", "regions") for attack in ATTACKS],
}


def cached(path, write):
    """Has `write` make the file if it is missing. No other job sees half of it."""
    if not path.exists():
        partial = path.with_suffix(f".{os.getpid()}")
        write(partial)
        partial.rename(path)
    return path


def generate(options, economy, firms, seed):
    path = options.cache / f"{economy.replace('/', '@')}-{firms}-{seed}.csv"
    base, _, attack = economy.partition("/")
    if attack:
        return cached(path, lambda out: write_attacked(attack, generate(options, base, firms, seed), out, seed))
    if base in SHAPES | SCALES:
        return cached(path, lambda out: write_shape(base, firms, seed, out, SHAPES | SCALES))
    kind, *variations = base.split("+")
    kind, _, invoices_a_firm = kind.partition(":")
    command = [options.binary, "generate", f"--economy={kind}", f"--firms={firms}", f"--seed={seed}"]
    command += [f"--invoices={round(float(invoices_a_firm or 30) * firms)}", *(f"--{flag}" for flag in variations)]
    return cached(path, lambda out: subprocess.run([*command, f"--out={out}"], check=True, stdout=subprocess.DEVNULL))


def best_total(options, path, invoices, is_honest):
    """The optimum, or what it leaves honest firms, remembered beside the economies that the cache holds."""

    def solve():
        return optimum(invoices) if is_honest.all() else left_to_honest_firms(invoices, is_honest)

    if path.parent != options.cache:
        return solve()
    return int(cached(path.with_suffix(".opt"), lambda out: out.write_text(f"{solve()}\n")).read_text())


def rehearse(options, path, seed, invoices):
    with tempfile.TemporaryDirectory() as scratch:
        out, report = Path(scratch, "out.csv"), Path(scratch, "report.json")
        command = [options.binary, "rehearse", f"--invoices={path}", f"--out={out}", f"--report={report}"]
        command += [f"--seed={seed:x}"] + [f"--{options.mode}"] * (options.mode != "fixed")
        command += [f"--max-blocks={options.max_blocks}"] * (options.max_blocks is not None)
        command += ["--audit"] * options.audit
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return checked_setoffs(invoices, out), json.loads(report.read_text())


def measure_nights(options, economy, firms, seed):
    """With --nights, half of the invoices are outstanding at first, and each day adds a 30th of the others.

    A night starts from what the one before left, less one invoice in 45 that is paid in between.
    """
    path = economy if isinstance(economy, Path) else generate(options, economy, firms, seed)
    if options.nights is None:
        return [measure(options, path, seed)[1:]]
    table, random, results = pd.read_csv(path), np.random.default_rng(seed), []
    day = len(table) // 60
    outstanding, later = table[: 30 * day], table[30 * day :]
    for night in range(options.nights):
        with tempfile.TemporaryDirectory() as scratch:
            tonight = Path(scratch, f"{path.stem}-night-{night + 1}.csv")
            outstanding.to_csv(tonight, index=False)
            setoffs, *result = measure(options, tonight, seed + night)
        results.append(result)
        left = outstanding.assign(amount_cents=outstanding.amount_cents - setoffs)
        stays = (left.amount_cents > 0) & (random.random(len(left)) >= 1 / 45)
        outstanding = pd.concat([left[stays], later[night * day : (night + 1) * day]])
    return results


def measure(options, path, seed):
    """The setoffs, their share of the optimum, and a row of the table."""
    invoices = read_economy(path)
    setoffs, report = rehearse(options, path, seed, invoices)
    marks = pd.read_csv(path, usecols=lambda column: column == "honest")
    counts = marks.honest.to_numpy(bool) if "honest" in marks else np.ones(len(invoices), bool)
    total, best = sum(setoffs[counts].tolist()), best_total(options, path, invoices, counts)
    share = total / best if best else 1
    notes = ["fell back"] * (report["fell_back"] is True) + ["not certified"] * (report["certified"] is False)
    notes += [f"{report['blocks']} more blocks"] * (report["blocks"] > 0)
    if options.audit:
        notes.append(f"bound {report['upper_bound_cents'] / max(report['cleared_cents'], 1) - 1:.1e} above")
    phases = [phase for phase in report["phases"] if phase["name"] != "upper bound"]
    return setoffs, share, [
        path.stem,
        f"{report['invoices']:,}",
        f"{share:.5%}",
        "0" if total >= best else f"{(best - total) / best:.1e}",
        f"{sum(phase['and_gates_per_invoice'] for phase in phases):,.0f}",
        f"{sum(phase['layers'] for phase in phases):,}",
        ", ".join(notes),
    ]


def print_row(cells):
    print("| " + " | ".join(cells) + " |", flush=True)


def parse_options(scratch):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--suite", nargs="+", default=[], choices=SUITES, help="`ordinary` if nothing else is given")
    parser.add_argument("--economies", nargs="+", default=[])
    parser.add_argument("--files", nargs="+", default=[], type=Path)
    parser.add_argument("--firms", nargs="+", type=int, default=[4000])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2])
    parser.add_argument("--mode", default="fixed", choices=["fixed", "until-balanced", "until-optimal"])
    parser.add_argument("--max-blocks", type=int, help="the cap of the last two modes")
    parser.add_argument("--audit", action="store_true", help="note the auditor's bound, whose cost is not counted")
    parser.add_argument("--nights", type=int, choices=range(1, 31), metavar="1..30", help="so many in a row")
    parser.add_argument("--floor", type=float, default=0, help="fail if any share is under this")
    parser.add_argument("--jobs", type=int, default=1, help="cases to measure at once")
    parser.add_argument("--cache", type=Path, default=scratch, help="keep economies and optima here")
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/gridlock")
    options = parser.parse_args()
    if not options.binary.exists():
        sys.exit(f"{options.binary} is missing. Run `cargo build --release` first.")
    options.binary = options.binary.resolve()
    options.cache.mkdir(parents=True, exist_ok=True)
    options.economies += [economy for suite in options.suite for economy in SUITES[suite]]
    if not options.economies and not options.files:
        options.economies = SUITES["ordinary"]
    return options


def main(scratch):
    options = parse_options(scratch)
    cases = list(itertools.product(options.economies, options.firms, options.seeds))
    cases += itertools.product(options.files, [None], options.seeds)
    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    shares = []
    with ProcessPoolExecutor(options.jobs) as pool:
        results = pool.map(measure_nights, itertools.repeat(options), *zip(*cases))
        for share, row in itertools.chain.from_iterable(results):
            shares.append(share)
            print_row(row)
    under = (f"{sum(share < limit for share in shares)} under {limit:.1%}" for limit in (0.999, 0.95, 0.5))
    print(f"\n{len(shares)} runs: {', '.join(under)}. The worst cleared {min(shares):.3%}.")
    sys.exit(min(shares) < options.floor)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(folder))
