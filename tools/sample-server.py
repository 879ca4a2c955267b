#!/usr/bin/env python3
"""Samples what a server and its Linux machine are doing, five times a second, until the server ends.

    tools/sample-server.py PID > samples.jsonl

`tools/time-table.py` reads the samples.
"""

import collections
import json
import random
import sys
import time
from pathlib import Path

SECONDS_BETWEEN = 0.2
ESTABLISHED = "01"


def threads(process: Path) -> dict[str, collections.Counter[str]]:
    """How many threads of each name could run, and how many wait for a disk."""
    found: dict[str, collections.Counter[str]] = {"R": collections.Counter(), "D": collections.Counter()}
    for task in (process / "task").iterdir():
        try:
            name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(") ")
        except OSError:
            continue  # The thread has ended.
        if rest[0] in found:
            found[rest[0]][name.rstrip("0123456789-. ")] += 1
    return found


def table(path: str, skip: int = 0) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()[skip:]]


def sample(process: Path) -> dict[str, object]:
    states = threads(process)
    sockets = table("/proc/net/tcp", skip=1)
    own = (process / "stat").read_text().rpartition(") ")[2].split()
    return {
        "time": round(time.time(), 3),
        "running": states["R"],
        "on_disk": states["D"],
        "unacknowledged_bytes": sum(int(row[4].split(":")[0], 16) for row in sockets if row[3] == ESTABLISHED),
        "bytes_sent": max(int(row[9]) for row in table("/proc/net/dev", skip=2) if row[0] != "lo:"),
        "server_ticks": int(own[11]) + int(own[12]),
        "resident_pages": int(own[21]),
        "machine_ticks": [int(ticks) for ticks in table("/proc/stat")[0][1:9]],
        "disk_ms": max(int(row[12]) for row in table("/proc/diskstats")),
    }


def main(pid: str) -> None:
    process = Path("/proc", pid)
    while process.exists():
        print(json.dumps(sample(process), separators=(",", ":")), flush=True)
        time.sleep(random.uniform(0, 2 * SECONDS_BETWEEN))  # At random, so as not to keep step with the circuit.


if __name__ == "__main__":
    main(sys.argv[1]) if len(sys.argv) == 2 else sys.exit(__doc__)
