#!/usr/bin/env python3
"""Where a run's time went on all its servers, as tables in Markdown.

    tools/time-table.py FOLDER...

Each folder has one server's `server.log`, as for `tools/timeline.py`, and the `samples.jsonl` of `tools/sample-server.py`.
"""

import bisect
import collections
import dataclasses
import datetime
import itertools
import json
import re
import statistics
import sys
from pathlib import Path
from typing import Any

STEP = re.compile(r'stepped phase="(.*?)" seconds=(\S+) and_gates=(\d+)')
# More than the few messages that a link holds while it waits for their acknowledgement.
SENDING_BYTES = 64 << 10
LINK_THREADS = {"link-sender", "link-receiver"}
SERVICE_THREADS = {"tokio-rt-worker"}
MEMBERS = 5
TICKS_A_SECOND = 100
ACTIVITIES = ["Computing and sending", "Computing only", "Sending only", "On disk", "Waiting for peers"]

Sample = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Step:
    phase: str
    began: float
    ended: float
    gates_so_far: int


@dataclasses.dataclass(frozen=True)
class Server:
    name: str
    steps: list[Step]
    samples: list[Sample]

    def spans(self, phase: str | None) -> list[tuple[Sample, Sample]]:
        """Each two samples in a row of which the later falls into a step of the phase, or of any."""
        beginnings = [step.began for step in self.steps]

        def is_within(time: float) -> bool:
            step = self.steps[bisect.bisect(beginnings, time) - 1]
            return step.began <= time <= step.ended and phase in (None, step.phase)

        return [(a, b) for a, b in itertools.pairwise(self.samples) if is_within(b["time"])]


def read(folder: Path) -> Server:
    steps = []
    for line in (folder / "server.log").read_text().splitlines():
        if found := STEP.search(line):
            ended = datetime.datetime.fromisoformat(line[:27]).timestamp()
            steps.append(Step(found[1], ended - float(found[2]), ended, int(found[3])))
    samples = [json.loads(line) for line in (folder / "samples.jsonl").read_text().splitlines() if line.endswith("}")]
    return Server(folder.name, steps, samples)


def activity(sample: Sample) -> str:
    running = set(sample["running"])
    is_sending = sample["unacknowledged_bytes"] > SENDING_BYTES or bool(running & LINK_THREADS)
    if running - LINK_THREADS - SERVICE_THREADS:
        return ACTIVITIES[0] if is_sending else ACTIVITIES[1]
    if is_sending:
        return ACTIVITIES[2]
    return ACTIVITIES[3] if sample["on_disk"] else ACTIVITIES[4]


def use(spans: list[tuple[Sample, Sample]]) -> list[str]:
    """The share of samples in each activity, then the cores, the link and the disk."""

    def growth(key: str) -> float:
        return float(sum(max(0, b[key] - a[key]) for a, b in spans))

    def cores(*columns: int) -> float:
        return float(sum(b["machine_ticks"][c] - a["machine_ticks"][c] for a, b in spans for c in columns)) / ticks

    seconds = growth("time")
    ticks = seconds * TICKS_A_SECOND
    counts = collections.Counter(activity(sample) for _, sample in spans)
    own = growth("server_ticks") / ticks
    return [f"{counts[name] / len(spans):.0%}" for name in ACTIVITIES] + [
        f"{own:.1f}; {cores(0, 1, 2, 5, 6) - own:.1f}; {cores(7):.1f}",
        f"{growth('bytes_sent') / seconds / 1e6:.0f}",
        f"{growth('disk_ms') / seconds / 1000:.0%}",
    ]


def finishes(servers: list[Server], steps: list[Step], phase: str) -> list[tuple[float, str]]:
    """When each member ended the phase, in order. Of a phase that comes back, the longest stretch counts."""
    in_order = sorted(steps, key=lambda step: step.gates_so_far)
    stretches = [list(stretch) for name, stretch in itertools.groupby(in_order, lambda step: step.phase) if name == phase]
    last = max(stretches, key=lambda stretch: sum(step.ended - step.began for step in stretch))[-1].gates_so_far
    ends = [(step.ended, server.name) for server in servers for step in server.steps if step.gates_so_far == last]
    return sorted(ends)[-MEMBERS:]


def row(*cells: str) -> None:
    print("| " + " | ".join(cells) + " |")


def heading(*cells: str) -> None:
    row(*cells)
    print("|---" + "|--:" * (len(cells) - 1) + "|")


def main(folders: list[str]) -> None:
    servers = [server for folder in folders if (server := read(Path(folder))).steps]
    steps = sorted((step for server in servers for step in server.steps), key=lambda step: step.ended)
    start = min(step.began for step in steps)
    uses = [*ACTIVITIES, "Cores: server; rest; stolen", "MB/s", "Disk busy"]

    heading("Phase", "Half done, s", "All done, s", "Last", *uses)
    for phase in dict.fromkeys(step.phase for step in steps):
        ends = finishes(servers, steps, phase)
        if spans := [span for server in servers for span in server.spans(phase)]:
            half = statistics.median(time for time, _ in ends)
            row(phase, f"{half - start:.1f}", f"{ends[-1][0] - start:.1f}", ends[-1][1], *use(spans))
    print()
    heading("Server", "Seconds in steps", *uses, "Peak GiB")
    for server in servers:
        seconds = sum(step.ended - step.began for step in server.steps)
        peak = max(sample["resident_pages"] for sample in server.samples) * 4096 / 2**30
        row(server.name, f"{seconds:.0f}", *use(server.spans(None)), f"{peak:.1f}")


if __name__ == "__main__":
    main(sys.argv[1:]) if len(sys.argv) > 1 else sys.exit(__doc__)
