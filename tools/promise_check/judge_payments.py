"""Checks what `pay` has told debtors against the bills and against all setoffs that anybody was shown."""
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

Event = dict[str, Any]
Debt = tuple[str, str, str]
Finding = tuple[str, bool, str]


def findings(events: list[Event], set_off: Counter[Debt]) -> Iterator[Finding]:
    calls = [it for it in events if it["kind"] == "firm" and it["arguments"][0] == "pay"]
    if bills := {tuple(it["debt"]): it["cents"] for it in reversed(events) if it["kind"] == "debt"}:
        yield from check_figures(bills, calls, set_off)
    yield from check_files([it for it in events if it["kind"] == "bank_file"])


def check_figures(bills: dict[Debt, int], calls: list[Event], set_off: Counter[Debt]) -> Iterator[Finding]:
    """No firm of these scenes pays in part or has a credit, so a figure is the bill less all its setoffs, ever."""
    refused = {(it["firm"], int(it["arguments"][2])) for it in calls if it["arguments"][1] == "--cancel"}
    # By bill, the figures of each payment run. Those without a run are under None.
    figures: dict[Debt, dict[int | None, set[int]]] = defaultdict(lambda: defaultdict(set))
    for call in calls:
        for report in call["got"]:
            for line in report.get("bills", []):
                run = report.get("payment_run")
                if line["pay_cents"] is not None and (call["firm"], run) not in refused:
                    figures[call["firm"], line["counterparty"], line["number"]][run].add(line["pay_cents"])
    for debt, runs in figures.items():
        paying = [run for run, cents in runs.items() if max(cents)]
        yield "P143", len(paying) <= 1, f"{debt} is paid by each of the payment runs {paying}"
        for cents in runs.values():
            what = f"{debt} is over {bills[debt]} cents, {set_off[debt]} were set off, and `pay` gave {sorted(cents)}"
            yield "P138", max(cents) + set_off[debt] <= bills[debt], what
            yield "P144", min(cents) + set_off[debt] >= bills[debt], what
            yield "P139", len(cents) == 1, what


def check_files(files: list[Event]) -> Iterator[Finding]:
    first: dict[tuple[str, int], str] = {}
    for file in files:
        firm, report = file["firm"], file["report"]
        yield "P146", file["is_success"] == (file["text"] is not None), f"{firm} was told {report}, and has the file {file['text']}"
        if file["is_success"] and file["text"] is not None:
            title = f"payment run {report['payment_run']} of {firm}"
            told = sum(it["pay_cents"] for it in report["bills"])
            yield "P146", sum(file["transfers"]) == told == report["pay_cents"], f"{title} says {told}, and pays {file['transfers']}"
            yield "P145", first.setdefault((firm, report["payment_run"]), file["text"]) == file["text"], f"{title} has two files"
