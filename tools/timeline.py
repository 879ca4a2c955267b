#!/usr/bin/env python3
"""Where a run's time went, from the log of a server that was in its committees.

    GRIDLOCK_LOG=warn,gridlock=info,gridlock_runner=debug gridlock server run --dir D 2> log
    tools/timeline.py log
"""

import collections
import datetime
import re
import sys

STEP = re.compile(r'stepped phase="(.*?)" seconds=(\S+) and_gates=(\d+) layers=(\d+) bytes_sent=(\d+)')
CHECKPOINT = re.compile(r"sealed a checkpoint .* took=([\d.]+)(\S*)s")
UNITS = {"": 1, "m": 1e-3, "µ": 1e-6, "n": 1e-9}


def main(path):
    phases = collections.defaultdict(lambda: [0, 0, 0, 0])
    before, times = [0, 0, 0], []
    sealings = []
    for line in open(path, encoding="utf-8"):
        if step := STEP.search(line):
            totals = [int(number) for number in step.groups()[2:]]
            added = [float(step[2])] + [now - then for now, then in zip(totals, before)]
            phases[step[1]] = [old + new for old, new in zip(phases[step[1]], added)]
            before = totals
        elif checkpoint := CHECKPOINT.search(line):
            sealings.append(float(checkpoint[1]) * UNITS[checkpoint[2]])
        elif " selected " in line:
            before[2] = 0  # Each committee counts its own bytes.
            print(line[11:19], line[line.index("selected") :].strip())
        else:
            continue
        times.append(datetime.datetime.fromisoformat(line[:26]))
    if not times:
        sys.exit("this server was never selected")

    phases["in all"] = [sum(column) for column in zip(*phases.values())]
    print(f"{'Phase':<16}{'Seconds':>8}{'G gates':>9}{'Layers':>8}{'GB sent':>9}")
    for name, (seconds, gates, layers, sent) in phases.items():
        print(f"{name:<16}{seconds:>8.0f}{gates / 1e9:>9.1f}{layers:>8}{sent / 1e9:>9.1f}")
    print(f"Beside those, {len(sealings)} checkpoints were sealed in {sum(sealings):.0f} s")
    print(f"From the first committee to the last step: {(times[-1] - times[0]).total_seconds():.0f} s")


if __name__ == "__main__":
    main(sys.argv[1]) if len(sys.argv) == 2 else sys.exit(__doc__)
