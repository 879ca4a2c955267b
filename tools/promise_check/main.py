"""Plays each scene in namespaces of its own, and prints a verdict for each row of docs/promise-list.md that it checks."""
import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from . import judge
from .cooperative import Cooperative, NotSetUp, Record
from .scenes import SCENES
from .scenes import bounds, cash, clearing, distance, firms, histories, known, lasting, offices, outsiders, paying, payments, privacy, races, releases, restores, rolling, scale, servers, terms, totals, twice, workers  # noqa: F401 (that registers them)

HERE = os.path.dirname(os.path.abspath(__file__))
SCENE_LIMIT_S = 1500


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gridlock", type=os.path.abspath, help="the binary to check, with `liar`, `thief`, `next-release` and `last-release` beside it")
    parser.add_argument("--out", type=os.path.abspath, help="the folder for the records")
    parser.add_argument("--only", help="names or kinds of scene, with commas between")
    parser.add_argument("--long", action="store_true", help="also the slow scenes, and three times the nights")
    parser.add_argument("--seed", type=int, default=1, help="of the invoices, payments and faults")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="scenes at once")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    options.liar, options.thief, options.next_release, options.last_release = (
        os.path.join(os.path.dirname(options.gridlock), it) for it in ("liar", "thief", "next-release", "last-release"))
    options.out = options.out or tempfile.mkdtemp(prefix="promises-")
    return options


def play(scene, options):
    """Runs inside the namespaces. The servers' disks are in memory, and only the record and the logs stay."""
    folder = os.path.join(options.out, scene.name)
    work = os.path.join(folder, "work")
    os.makedirs(work)
    subprocess.check_call(["mount", "-t", "tmpfs", "none", work])
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    os.chdir(work)
    record = Record(os.path.join(folder, "record.jsonl"))
    cooperative = Cooperative(options, record, folder)

    def give_up(*_):
        raise NotSetUp(f"the scene took over {SCENE_LIMIT_S} s")

    # Or the faults or the load could end early, and the scene pass without them.
    threading.excepthook = lambda _: record.add("not_set_up", why=traceback.format_exc())
    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(SCENE_LIMIT_S * (3 if options.long else 1))
    try:
        scene.play(cooperative)
        cooperative.collect()
        record.add("end")
    except judge.Ended:
        record.add("end")
    except Exception as error:
        record.add("not_set_up", why=str(error) if isinstance(error, NotSetUp) else traceback.format_exc())
    os._exit(0)  # This is the first process of its namespace, so all others end with it.


def run(scene, options):
    folder, began = os.path.join(options.out, scene.name), time.monotonic()
    shutil.rmtree(folder, ignore_errors=True)
    os.makedirs(folder)
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child", sys.executable]
    with open(os.path.join(folder, "output"), "w") as output:
        subprocess.run([*command, *sys.argv, "--out", options.out, "--inside", scene.name],
                       stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    path = os.path.join(folder, "record.jsonl")
    events = [json.loads(line) for line in open(path)] if os.path.exists(path) else []
    findings = list(judge.findings(events))
    failures = list(dict.fromkeys(f"{rows}: {what}" for rows, holds, what in findings if not holds))
    kinds = {event["kind"] for event in events}
    has_ended = "end" in kinds and "not_set_up" not in kinds
    reasons = [] if has_ended else [e["why"] for e in events if e["kind"] == "not_set_up"] or [f"see {folder}/output"]
    verdict = "BROKEN" if failures else "kept" if has_ended else "NOT PLAYED"
    lines = [f"{verdict:10} {scene.name} ({scene.kind}, {time.monotonic() - began:.0f} s)"]
    lines += [f"    {' '.join(line.split())[:400]}" for line in failures[:12]] + [f"    cut short: {why[-900:]}" for why in reasons]
    print("\n".join(lines), flush=True)
    return findings, has_ended, events


def main():
    options = arguments()
    if options.inside:
        return play(SCENES[options.inside], options)
    os.makedirs(options.out, exist_ok=True)
    subprocess.check_call(["cc", "-O2", "-shared", "-fPIC", "-o", f"{options.out}/shim.so", f"{HERE}/shim.c", "-ldl"])
    named = set(options.only.split(",")) if options.only else None
    scenes = [it for it in SCENES.values() if ({it.name, it.kind} & named if named else options.long or not it.is_slow)]
    scenes.sort(key=lambda it: -it.minutes)
    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = list(pool.map(lambda scene: run(scene, options), scenes))

    kept, broken = defaultdict(int), defaultdict(set)
    for scene, (findings, _, _) in zip(scenes, outcomes):
        for rows, holds, _ in findings:
            for row in rows.split():
                kept[row] += holds
                if not holds:
                    broken[row].add(scene.name)
    print()
    for row in sorted(kept, key=lambda row: int(row[1:])):
        print(f"{row:4} BROKEN in {', '.join(sorted(broken[row]))}" if row in broken else f"{row:4} kept {kept[row]} times")
    unfinished = [scene.name for scene, (_, has_ended, _) in zip(scenes, outcomes) if not has_ended]
    print(f"\n{len(scenes)} scenes, {judge.size([events for _, _, events in outcomes])}.")
    print(f"{len(broken)} of {len(kept)} rows are broken. No other row was checked. The records are in {options.out}.")
    if unfinished:
        print("Not played to their end:", ", ".join(unfinished))
    return 1 if broken else 2 if unfinished or not scenes else 0
