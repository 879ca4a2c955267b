"""Checks a record against the promises. It reads nothing but the record and the guide's list of error codes.

A finding is the rows that it bears on, whether they held, and what is wrong if they did not.
"""
import os
import re
from collections import Counter, defaultdict

from . import judge_payments

GUIDE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../docs/firm-commands.md")
# The most cents that one account sets off in a night.
CAP = 2**40 - 1


class Ended(Exception):
    """A promise is broken, and the scene cannot go on."""


def debt_of(firm, line):
    """Debtor, creditor and number of a line of this firm's statement. The scenes spell numbers in two ways."""
    parties = (firm, line["counterparty"]) if line["side"].lower() == "payable" else (line["counterparty"], firm)
    return (*parties, re.sub("^INV-0*", "", line["number"]))


def is_statement(value):
    return isinstance(value, dict) and {"run", "invoices", "payables", "firm"} <= value.keys()


def findings(events):
    for event in events:
        if event["kind"] == "expect":
            yield event["rows"], event["holds"], event["what"]
    commands = [event for event in events if event["kind"] == "firm"]
    yield from check_commands(commands)
    shown = [value for event in commands for value in event["got"] if is_statement(value)]
    statements = {}
    for statement in shown:
        yield from check_statement(statement)
        if not statement.get("summed_from"):
            first = statements.setdefault((statement["firm"], statement["run"]), statement)
            yield "P7", setoffs(first) == setoffs(statement), f"{title(statement)} was shown with two results"
            yield "P32", first["date"] == statement["date"], f"{title(statement)} was shown with two dates"
    yield from check_runs(statements)
    yield from check_debts(events, statements)
    once = {(run, debt): cents for (_, run), statement in statements.items() for debt, cents in setoffs(statement).items()}
    yield from judge_payments.findings(events, sum((Counter({debt: cents}) for (_, debt), cents in once.items()), Counter()))
    if not any(event["kind"] == "put_back" for event in events):
        warned = [event["arguments"] for event in commands if "servers_restored" in str(event["got"])]
        yield "P154", not warned, f"{warned[:3]} warned of old copies, and there were none"


def title(statement):
    return f"the statement of {statement['firm']} for run {statement['run']}"


def setoffs(statement):
    return {debt_of(statement["firm"], it): it["setoff_cents"] for it in statement["invoices"] if it["setoff_cents"]}


def check_commands(commands):
    codes = set(re.findall(r"`([a-z_]+)`", open(GUIDE).read()))
    for event in commands:
        if event["exit"] is None:
            continue
        name, values = f"`{' '.join(event['arguments'])}`", [it for it in event["got"] if isinstance(it, dict)]
        errors = [value["error"]["code"] for value in values if value.get("error") and "event" not in value]
        if event["arguments"][0] != "watch":
            is_right = bool(event["got"]) and (event["exit"] == 0) == (not errors) and codes.issuperset(errors)
            yield "P55", is_right, f"{name} exited with {event['exit']} and the codes {errors}"
        yield "P86", event["exit"] >= 0 and "panicked" not in event["stderr"], f"{name} crashed: {event['stderr'][-200:]}"
        for saved in (value["saved"] for value in values if isinstance(value.get("saved"), dict)):
            yield "P1", len(set(saved["servers"])) >= 5, f"{name} says saved, with receipts of {saved['servers']}"


def check_statement(statement):
    sums = Counter()
    for line in statement["invoices"]:
        sums[line["side"]] += line["setoff_cents"]
        is_within = 0 <= line["setoff_cents"] == line["open_cents"] - line["remainder_cents"] <= line["open_cents"]
        yield "P5", is_within, f"{title(statement)} has the line {line}"
    for side in "payable", "receivable":
        total = statement[f"{side}s"]["setoff_cents"]
        yield "P45", total == sums[side], f"{title(statement)} sets off {total} cents of {side}s, and its lines {sums[side]}"
    is_balanced = sums["payable"] == sums["receivable"] or bool(statement.get("incomplete"))
    yield "P6", is_balanced, f"{title(statement)} sets off {dict(sums)}, and does not say that it is incomplete"


def check_runs(statements):
    """What two firms are shown of one run must fit together."""
    for (firm, run), statement in statements.items():
        left = defaultdict(set)
        for line in statement["invoices"]:
            other, debt = statements.get((line["counterparty"], run)), debt_of(firm, line)
            if not other:
                continue
            twins = [it for it in other["invoices"] if debt_of(other["firm"], it) == debt]
            yield "P32", other["date"] == statement["date"], f"run {run} has two dates"
            if [it["open_cents"] for it in twins] == [line["open_cents"]]:
                yield "P37", twins[0]["setoff_cents"] == line["setoff_cents"], f"run {run} shows two setoffs of {debt}"
                if line["remainder_cents"] and line["setoff_cents"]:
                    left[line["counterparty"]].add(line["side"])
            else:
                yield "P3", not line["setoff_cents"], f"run {run} set off {debt}, which its firms did not list alike"
        for other, sides in left.items():
            is_capped = sum(it["setoff_cents"] for it in statement["invoices"] if it["counterparty"] == other) == 2 * CAP
            yield "P36", len(sides) < 2 or is_capped, f"run {run} left {firm} and {other} owing each other"


def check_debts(events, statements):
    """A `debt` says how much may be set off in all, from some run on: the invoice, less what was paid in money."""
    limits, renamed, by_run = defaultdict(dict), {}, defaultdict(lambda: defaultdict(dict))
    for event in events:
        if event["kind"] == "debt":
            debt = tuple(event["debt"])
            limits[debt][event["run"]] = event["cents"]
            renamed.update({(*debt[:2], number): debt for number in event["other_numbers"]})
    for (_, run), statement in statements.items():
        for debt, cents in setoffs(statement).items():
            by_run[renamed.get(debt, debt)][run][debt] = cents
    for debt, runs in by_run.items():
        earlier = 0
        for run in sorted(runs):
            cents, known = sum(runs[run].values()), [it for it in limits[debt] if it <= run]
            if known:
                limit = limits[debt][max(known)]
                what = f"run {run} set off {cents} cents of {debt}, after {earlier} earlier, where {limit} were unpaid"
                yield "P5 P43 P45", earlier + cents <= limit, what
            earlier += cents


def size(records):
    kinds = Counter(event["kind"] for events in records for event in events)
    return (f"{kinds['published']} runs, {kinds['firm']} commands of firms, {kinds['load']} rounds of load "
            f"and {kinds['fault']} faults")
