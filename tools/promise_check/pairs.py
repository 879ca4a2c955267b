"""Plays many short stories side by side, each between two firms of its own, so that they share their runs.

Invoices are written as `41=1000 42=-50`: bills in euros, which the debtor owes the creditor. The creditor owes the
debtor more than all of them, so each bill that both firms offer is set off.
"""
import datetime
import os
import shutil
import time
from collections.abc import Callable, Generator
from typing import Any

from . import files
from .cooperative import ALL, Answer, Cooperative, Firm, NotSetUp, write

# What a story waits for: the next run's result, or only its cutoff.
NIGHT, CUTOFF = "night", "cutoff"
CLAIM = "900"
# It returns the most that may have been set off on the bills, in euros.
Story = Generator[str, None, int]


def day(offset: int = 0) -> str:
    return str(datetime.date.today() + datetime.timedelta(offset))


class Desk:
    """One computer of a firm, and the folder of files that all its computers share."""

    def __init__(self, pair: "Pair", firm: Firm) -> None:
        self.pair = pair
        self.firm = firm
        self.files = f"{firm.id}-files"

    def __call__(self, command: str, **how: Any) -> Answer:
        """`@` stands for the folder of files."""
        answer: Answer = self.firm(*command.replace("@", self.files).split(), **how)
        time.sleep(0.02)  # A file's time is coarser than the clock.
        return answer

    def saves(self, command: str) -> None:
        answer = self(command)
        self.pair.c.need(answer.saved, f"`{command}` saved nothing: {answer.text[-300:]}")

    def fails(self, command: str) -> None:
        """No server can be reached, and the command is killed."""
        self.pair.c.reachable_by_firms()
        self(command, seconds=3)
        self.pair.c.firewall(*self.pair.rules)

    def export(self, bills: str, name: str = "open.csv", claim: int = 50_000, hours_old: int = 0) -> None:
        is_debtor = self.firm.id == self.pair.debtor_id
        sides = ["payable", "receivable"] if is_debtor else ["receivable", "payable"]
        other = self.pair.creditor_id if is_debtor else self.pair.debtor_id
        rows = [f"{sides[0]},{other},{bill.replace('=', ',')}.00\n" for bill in bills.split()]
        rows += [f"{sides[1]},{other},{CLAIM},{claim}.00\n"] if claim else []
        write(f"{self.files}/{name}", "side,counterparty,number,amount\n" + "".join(rows))
        if hours_old:
            os.utime(f"{self.files}/{name}", (time.time() - 3600 * hours_old,) * 2)

    def receive(self, bills: str, kind: int = 380, names: str | None = None) -> None:
        """E-invoices of the creditor, and the debtor's claim."""
        debtor, creditor = self.pair.debtor_id, self.pair.creditor_id
        for number, euros in (bill.split("=") for bill in bills.split()):
            write(f"{self.files}/{number}.xml", files.ubl(number, day(), kind, creditor, debtor, f"{euros}.00", names))
        write(f"{self.files}/{CLAIM}.xml", files.ubl(CLAIM, day(), 380, debtor, creditor, "50000.00"))

    def discard(self, names: str) -> None:
        for name in names.split():
            os.remove(f"{self.files}/{name}")

    def other_computer(self, program: str | None = None) -> "Desk":
        firm = Firm(self.pair.c, self.firm.id, f"{self.firm.folder}-other", f"{self.firm.folder}/firm.key", program)
        return Desk(self.pair, firm)

    def upgrade(self) -> None:
        """`watch` takes only exports that are written after the new program has first opened the folder."""
        self.firm.program = None
        self("status")

    def with_a_new_key(self, keeps_the_folder: bool) -> "Desk":
        heir = Firm(self.pair.c, self.firm.id, f"{self.firm.folder}-heir")
        self.pair.c.need(self.pair.c.operators("replace-key", "--id", heir.id, "--firm-key", heir.key))
        if keeps_the_folder:
            shutil.copy(f"{heir.folder}/firm.key", self.firm.folder)
        else:
            self.firm = heir
        return self


class Pair:
    def __init__(self, c: Cooperative, debtor: Firm, creditor: Firm, rules: list[str]) -> None:
        self.c = c
        self.debtor_id = debtor.id
        self.creditor_id = creditor.id
        # The firewall's, while a run is held up.
        self.rules = rules
        self.debtor = Desk(self, debtor)
        self.creditor = Desk(self, creditor)
        self.both = [self.debtor, self.creditor]

    def bill(self, number: int) -> str:
        return f"--counterparty {self.creditor_id} --number {number}"

    def creditor_offers(self, bills: str) -> None:
        self.creditor.export(bills)
        self.creditor.saves("send @/open.csv")

    def euros_set_off(self) -> float:
        self.creditor.upgrade()
        runs = self.creditor.firm.insist("status").value["statements"]
        return float(sum(self.creditor.firm.statement(run)["receivables"]["setoff_cents"] for run in runs)) / 100


def play(c: Cooperative, rows: str, stories: list[Callable[[Pair], Story]], program: str | None = None) -> None:
    firms = c.enrol(*(f"{role}{place}" for place in range(len(stories)) for role in "DC"), program=program)
    c.firms = []
    rules: list[str] = []
    pairs = {story.__name__: Pair(c, firms[2 * at], firms[2 * at + 1], rules) for at, story in enumerate(stories)}
    told = {story.__name__: story(pairs[story.__name__]) for story in stories}

    def go_on(names: list[str]) -> dict[str, str]:
        waits = {}
        for name in names:
            c.record.add("story", name=name)
            try:
                waits[name] = next(told[name])
            except StopIteration as end:
                euros = pairs[name].euros_set_off()
                c.record.add("figures", story=name, euros=euros, most=end.value)
                c.expect(rows, euros <= end.value, f"{name}: {euros} were set off, and at most {end.value} may be")
            except NotSetUp as why:
                c.record.add("not_set_up", why=f"{name}: {why}")
        return waits

    waits = go_on(list(told))
    while waits:
        during = [name for name, event in waits.items() if event == CUTOFF]
        rules += [f"tcp dport {c.port(it) + 2} reject with tcp reset" for it in ALL if during]
        c.firewall(*rules)
        c.close()
        waits = {name: event for name, event in waits.items() if event == NIGHT} | go_on(during)
        rules.clear()
        c.firewall()
        c.published(seconds=400)
        waits = go_on(list(waits))
