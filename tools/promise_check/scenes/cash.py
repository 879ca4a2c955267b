"""A fund on two computers releases money around the cutoff and during the run, while servers fail."""
import csv
import io
import itertools
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from ..cooperative import Answer, Cooperative, Firm, read, write
from ..ledgers import euros
from . import scene

LIMIT = 500_000


def table(path: str) -> list[dict[str, str]]:
    return list(csv.DictReader(io.StringIO(read(path).lstrip("\ufeff"))))


def cents_of(amount: str) -> int:
    return int(amount.replace(".", ""))


class Fund:
    def __init__(self, c: Cooperative, paid_in: dict[str, int]) -> None:
        [firm] = c.enrol("FUND")
        self.computers = [firm, Firm(c, "FUND", "FUND-1", "FUND/firm.key")]
        self.paid_in, self.serial = paid_in, itertools.count()
        self.asked: Counter[str] = Counter()
        # The most that any computer has been told to pay out.
        self.released: Counter[str] = Counter()
        self.postings: dict[tuple[int, str], set[int]] = {}

    def state(self, computer: Firm, *flags: str, seconds: float = 240) -> Answer:
        """Its accounts never get a posting, so every call must write them all."""
        accounts, postings, balances = (f"{name}-{next(self.serial)}.csv" for name in ("accounts", "postings", "balances"))
        rows = "".join(f"{user},{euros(cents)},{euros(self.asked[user])},0,{euros(LIMIT)}\n" for user, cents in self.paid_in.items())
        write(accounts, "user,total_paid_in,total_asked_for,total_posted,accept_up_to\n" + rows)
        answer: Answer = computer("fund", accounts, "--posted-through", 0, "--postings", postings, "--balances", balances, *flags,
                                  seconds=seconds)
        if answer:
            self.released |= Counter({it["user"]: cents_of(it["total_released"]) for it in table(balances)})
            for row in table(postings):
                self.postings.setdefault((int(row["run"]), row["user"]), set()).add(cents_of(row["amount"]))
        return answer


@scene("cash", minutes=5)
def pay_outs_race_the_runs(c: Cooperative) -> None:
    """The debts form chains and no circle. Each night one depositor asks for most of what the run is about to spend."""
    c.open()
    firms = {firm.id: firm for firm in c.enrol(*"ABCD")}
    fund = Fund(c, {"A": 60_000, "C": 0, "D": 50_000})
    debts = c.owe([("A", "B", 1, 100_000), ("D", "B", 2, 100_000), ("B", "C", 3, 80_000)])
    moved: Counter[str] = Counter()
    with c.storm(firms=0), ThreadPoolExecutor() as pool:
        for firm in firms.values():
            firm.save(debts)
        for user, cents in fund.paid_in.items():
            c.need(firms[user].insist("cash", "join", "FUND", "--accept-up-to", euros(LIMIT)))
            c.need(not cents or firms[user].insist("cash", "pay-in", euros(cents)))
        c.need(fund.state(fund.computers[0], "--restate"))
        for asker in "AD":
            closing = pool.submit(c.close)
            if asker == "A":
                closing.result()
            fund.asked[asker] += 40_000
            calls = [pool.submit(fund.state, it, seconds=c.random.choice([c.random.uniform(0.1, 1), 240])) for it in fund.computers]
            for call in closing, *calls:
                call.result()
            fund.state(c.random.choice(fund.computers))
            c.published("P73", seconds=600)
            c.require("P164", fund.state(c.random.choice(fund.computers)), "the fund's file is refused")
            rises = {user: sum(it["setoff_cents"] * (1 if it["side"] == "payable" else -1)
                               for it in firms[user].statement(c.closed)["invoices"] if it["counterparty"] == "FUND")
                     for user in fund.paid_in}
            posted = {user: fund.postings.get((c.closed, user), {0}) for user in rises}
            is_alike = posted == {user: {cents} for user, cents in rises.items()} and not sum(rises.values())
            c.expect("P164", is_alike, f"run {c.closed} moved {rises} for the users, and {posted} for the fund")
            moved.update(rises)
            c.record.add("figures", moved=moved, asked=fund.asked, released=fund.released)
            for user, cents in fund.paid_in.items():
                what = f"{user} paid in {cents}, runs moved {moved[user]}, and {fund.released[user]} are released"
                c.expect("P163", fund.released[user] <= cents + moved[user], what)
                c.expect("P165", fund.released[user] >= min(fund.asked[user], cents + moved[user]), what)
            c.expect("P164", moved["C"] >= 80_000, f"deposits of 110,000 cents have paid {moved['C']} of a debt of 80,000")
            debts += c.owe([("B", "C", 3 + c.closed, 50_000 + c.closed)])
            for firm in firms.values():
                firm.save(debts, "--booked-through", 0)
