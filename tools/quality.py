#!/usr/bin/env python3
"""Prints a table of how much of the optimum the circuit clears, and what that costs.

    tools/quality.py --economies market nightly market+chain=200 --firms 4000 40000 --seeds 1 2
    tools/quality.py --files my-economy.csv --until-optimal

After a `+` comes a flag of `gridlock generate`. Each result is checked here, and compared with the
optimum from OR-Tools. Needs a release build and `pip install ortools pandas`.
"""
import argparse
import itertools
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from optimum import checked_total, optimum

ROOT = Path(__file__).resolve().parent.parent
COLUMNS = ["economy", "invoices", "share of optimum", "lost", "ANDs an invoice", "layers", "seconds", "notes"]


def generate(options, economy, firms, seed):
    path = options.cache / f"{economy}-{firms}-{seed}.csv"
    if not path.exists():
        kind, *variations = economy.split("+")
        partial = path.with_suffix(".partial")
        command = [options.binary, "generate", f"--economy={kind}", f"--firms={firms}", f"--seed={seed}"]
        command += [f"--invoices={30 * firms}", f"--out={partial}", *(f"--{variation}" for variation in variations)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        partial.rename(path)
    return path


def best_total(options, path):
    """The optimum, remembered beside the economies that the cache holds."""
    if path.parent != options.cache:
        return optimum(path)
    remembered = path.with_suffix(".opt")
    if not remembered.exists():
        remembered.write_text(f"{optimum(path)}\n")
    return int(remembered.read_text())


def measure(options, case):
    path = case if isinstance(case, Path) else generate(options, *case)
    with tempfile.TemporaryDirectory() as scratch:
        out, report = Path(scratch, "out.csv"), Path(scratch, "report.json")
        command = [options.binary, "rehearse", f"--invoices={path}", f"--out={out}", f"--report={report}"]
        started = time.monotonic()
        subprocess.run(command + ["--until-optimal", "--max-blocks", options.max_blocks] * options.until_optimal, check=True, stdout=subprocess.DEVNULL)
        seconds = time.monotonic() - started
        total, report = checked_total(path, out), json.loads(report.read_text())
    best = best_total(options, path)
    share = total / best if best else 1
    notes = ["fell back"] * report["fell_back"] + ["not certified"] * (report["certified"] is False)
    notes += [f"{report['blocks']} more blocks"] * (report["blocks"] > 0)
    return [
        path.stem,
        f"{report['invoices']:,}",
        f"{share:.5%}",
        "0" if total == best else f"{(best - total) / best:.1e}",
        f"{report['and_gates_per_invoice']:,.0f}",
        f"{report['layers']:,}",
        f"{seconds:.1f}",
        ", ".join(notes),
    ]


def print_row(cells):
    print("| " + " | ".join(cells) + " |", flush=True)


def main(scratch):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--economies", nargs="*", default=["market", "tiers", "regions", "nightly"])
    parser.add_argument("--firms", nargs="+", type=int, default=[4000], help="each has 30 invoices")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2])
    parser.add_argument("--files", nargs="+", type=Path, help="measure these instead")
    parser.add_argument("--until-optimal", action="store_true")
    parser.add_argument("--max-blocks", default="4", help="the cap of --until-optimal")
    parser.add_argument("--jobs", type=int, default=1, help="cases to measure at once")
    parser.add_argument("--cache", type=Path, default=scratch, help="keep economies and optima here")
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/gridlock")
    options = parser.parse_args()
    if not options.binary.exists():
        sys.exit(f"{options.binary} is missing. Run `cargo build --release` first.")
    options.binary = options.binary.resolve()
    options.cache.mkdir(parents=True, exist_ok=True)

    grid = itertools.product(options.firms, options.economies, options.seeds)
    cases = options.files or [(economy, firms, seed) for firms, economy, seed in grid]
    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    with ProcessPoolExecutor(options.jobs) as pool:
        for row in pool.map(measure, itertools.repeat(options), cases):
            print_row(row)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(folder))
