"""Many nights of firms that invoice, pay and book, while servers fail and lie."""
import csv
import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass, field

from ..cooperative import ALL, Firm, read, write
from . import scene
from .clearing import OPTIMUM, optimum_of


@dataclass
class Invoice:
    debtor: str
    creditor: str
    number: int
    cents: int
    # What the debtor's accounts have more, or None if they lack the invoice.
    dispute: int | None
    paid: int = 0
    setoffs: Counter = field(default_factory=Counter)

    def open_for(self, firm, booked_through):
        if firm not in (self.debtor, self.creditor) or firm == self.debtor and self.dispute is None:
            return 0
        booked = sum(cents for run, cents in self.setoffs.items() if run <= booked_through)
        return max(0, self.cents + (self.dispute if firm == self.debtor else 0) - self.paid - booked)


def amounts(lines, field):
    return {number: it[field] for number, it in lines.items() if it[field]}


class Trade:
    """The true accounts of some firms. Every other one uses `watch`, and the rest say truly what they have booked."""

    def __init__(self, c, count):
        self.c, self.draw, self.invoices = c, c.random, []
        self.firms = c.enrol(*(f"F{letter}" for letter in "ABCDEFGHIJ"[:count]))
        self.watchers, self.booked, self.told, self.due = self.firms[::2], Counter(), Counter(), Counter()
        self.remainders, self.exported = {}, {firm.id: set() for firm in self.firms}

    def day(self):
        """Amounts are round, so that payments often equal setoffs."""
        for invoice in self.draw.sample(self.invoices, len(self.invoices) // 4):
            unpaid = invoice.cents - invoice.paid
            invoice.paid += min(unpaid, self.draw.choice([unpaid, 1000, invoice.setoffs[self.c.closed] or 2000]))
        for _ in range(3 * len(self.firms)):
            debtor, creditor = (firm.id for firm in self.draw.sample(self.firms, 2))
            dispute = self.draw.choice([0] * 10 + [1, None])
            self.invoices.append(Invoice(debtor, creditor, len(self.invoices) + 1, 1000 * self.draw.randint(1, 9), dispute))
        self.saved = {firm.id: saved for firm in self.firms if self.draw.random() < 0.85 and (saved := self.send(firm))}
        self.c.owe([(it.debtor, it.creditor, it.number, it.cents - it.paid if it.dispute == 0 else 0)
                    for it in self.invoices if {it.debtor, it.creditor} & self.saved.keys()])

    def send(self, firm):
        booked = self.booked[firm.id] = self.c.closed if self.draw.random() < 0.6 else self.booked[firm.id]
        debts = [(it.debtor, it.creditor, it.number, cents) for it in self.invoices if (cents := it.open_for(firm.id, booked))]
        if not debts:
            return None
        self.exported[firm.id].update(debts)
        if firm in self.watchers:
            answer = self.look(firm, firm.export(debts))
        else:
            answer = firm.send(debts, "--booked-through", booked)
        self.c.expect("P46", answer.saved, f"nothing was saved for {firm.id}, which is honest: {answer.text[-250:]}")
        return answer.saved

    def look(self, firm, *paths):
        answer = firm.watch(*paths)
        self.told[firm.id] += sum(it["payables"]["setoff_cents"] for it in answer.events("setoff"))
        return answer

    def read_statements(self):
        run, setoffs, shown_to = self.c.closed, {}, {}
        for firm in self.firms:
            saved = self.saved.get(firm.id)
            if not saved and firm.id not in self.remainders and not firm.insist("statement", "--run", run):
                continue
            statement = firm.statement(run)
            lines = shown_to[firm.id] = {int(it["number"]): it for it in statement["invoices"]}
            setoffs.update({number: it["setoff_cents"] for number, it in lines.items() if it["setoff_cents"]})
            self.due[firm.id] += statement["payables"]["setoff_cents"]
            if saved:
                self.c.expect("P22", saved["saved"]["run"] == run, f"a book from before the close of {run} is for another run")
                held_back = {int(it["invoice"]["number"]): it for it in saved["held_back"]}
                for invoice in (it for it in self.invoices if it.number not in held_back):
                    true, shown = invoice.open_for(firm.id, run), lines.get(invoice.number, {}).get("open_cents", 0)
                    what = f"run {run} has {shown} cents open for {firm.id}, and {true} are: {invoice}"
                    is_own = firm.id in (invoice.debtor, invoice.creditor)
                    self.c.expect("P45" if shown else "P2 P22" if is_own else "P10", true == shown, what)
                for number, hold in held_back.items():
                    self.check_held_back(firm, self.invoices[number - 1], hold, lines)
            elif firm.id in self.remainders:
                left, shown = self.remainders[firm.id], amounts(lines, "open_cents")
                self.c.expect("P2 P23 P43", left == shown, f"the standing book of {firm.id} had {left} left, and run {run} has {shown}")
            self.remainders[firm.id] = amounts(lines, "remainder_cents")
        self.check_the_total(shown_to, sum(setoffs.values()))
        for number, cents in setoffs.items():
            self.invoices[number - 1].setoffs[run] = cents

    def check_held_back(self, firm, invoice, hold, lines):
        """In an account in which nothing was ever set off, the guide's only ground is the amount of an earlier invoice."""
        account = [it for it in self.invoices if (it.debtor, it.creditor) == (invoice.debtor, invoice.creditor)]
        earlier = {cents for *parties, number, cents in self.exported[firm.id]
                   if parties == [invoice.debtor, invoice.creditor] and number < invoice.number}
        may_be_billed_anew = hold["code"] == "billed_anew" and hold["invoice"]["amount_cents"] in earlier
        self.c.expect("P46", may_be_billed_anew or any(it.setoffs for it in account), f"{firm.id} held back {invoice} without a ground")
        self.c.expect("P45 P46", not lines.get(invoice.number, {}).get("setoff_cents"), f"{invoice} was held back, and set off")

    def check_the_total(self, shown_to, total):
        """Or a run could pass by setting off nothing."""
        agreed, left = [], set()
        for it in self.invoices:
            ours, theirs = (shown_to.get(firm, {}).get(it.number) for firm in (it.debtor, it.creditor))
            if ours and theirs and ours["open_cents"] == theirs["open_cents"] > 0:
                agreed.append(f"{it.number},{it.debtor},{it.creditor},{ours['open_cents']}\n")
                left |= {(it.debtor, it.creditor)} if ours["remainder_cents"] else set()
        optimum = optimum_of(write("agreed.csv", "invoice,debtor,creditor,amount_cents\n" + "".join(agreed))) if agreed else 0
        self.c.record.add("figures", run=self.c.closed, optimum=optimum, total=total)
        self.c.expect("P13 P35", optimum * (1 - 1e-4) <= total <= optimum, f"run {self.c.closed} set off {total} cents of {optimum}")
        mutual = sorted(it for it in left if it[::-1] in left)
        self.c.expect("P36", not mutual, f"run {self.c.closed} left {mutual} owing each other")

    def end(self):
        for firm in self.watchers:
            self.look(firm)
            told, due = self.told[firm.id], self.due[firm.id]
            self.c.expect("P44 P50", told == due, f"`watch` told {firm.id} of {told} cents, and {due} were set off")
        self.verify()

    def verify(self):
        for firm in self.firms:
            self.c.expect("P52", firm("verify"), f"`verify` fails on the folder of {firm.id}")


class CarelessTrade(Trade):
    """Folders are also lost, or put back from backups, and sendings are killed. The firms still tell the truth."""

    def send(self, firm):
        mishap, backup = self.draw.choice(["none", "none", "restored", "lost", "killed"]), f"{firm.folder}-backup"
        self.c.record.add("mishap", firm=firm.id, what=mishap)
        if mishap == "restored" and os.path.exists(backup):
            shutil.rmtree(firm.folder)
            shutil.copytree(backup, firm.folder)
        elif mishap == "lost":
            shutil.copy(f"{firm.folder}/firm.key", "kept.key")
            shutil.rmtree(firm.folder)
            self.c.expect("P51", Firm(self.c, firm.id, key="kept.key").insist("recover"), f"{firm.id} cannot recover")
        elif mishap == "killed" and os.path.exists(f"{firm.folder}.csv"):
            firm("send", f"{firm.folder}.csv", "--booked-through", self.booked[firm.id], seconds=self.draw.uniform(0.02, 0.2))
            time.sleep(1)
        saved = super().send(firm)
        if self.draw.random() < 0.5:
            shutil.rmtree(backup, ignore_errors=True)
            shutil.copytree(firm.folder, backup)
        return saved


def nights(c, count):
    return range(3 * count if c.options.long else count)


@scene("load", minutes=6)
def nights_of_trade(c):
    c.open(refresh_every_runs=3)
    trade = Trade(c, 8)
    with c.storm(firms=40):
        for _ in nights(c, 5):
            trade.day()
            c.night()
            trade.read_statements()
    trade.end()


@scene("old-folders", minutes=5)
def nights_with_lost_and_restored_folders(c):
    c.open(refresh_every_runs=4)
    trade = CarelessTrade(c, 6)
    for _ in nights(c, 7):
        trade.day()
        c.night()
        trade.read_statements()
    trade.verify()


def play_with_liars(c, lies):
    for server, flags in lies.items():
        c.needs_liar(server, *flags)
    c.open()
    trade = Trade(c, 4)
    with c.storm():
        for _ in nights(c, 2):
            trade.day()
            c.night("P16 P73", seconds=600)
            trade.read_statements()
    trade.end()


@scene("liars", minutes=5)
def nights_with_a_liar_and_a_fault(c):
    play_with_liars(c, {4: ["--lies", "wrong-shares,two-faced"]})


@scene("liars", minutes=5)
def nights_with_two_liars(c):
    play_with_liars(c, {2: ["--lies", "forger,censor", "--accomplice", 5], 5: ["--lies", "two-faced", "--accomplice", 2]})


@scene("load", minutes=4)
def outages_of_three_and_of_seven(c):
    c.open()
    trade = Trade(c, 4)
    trade.day()
    c.wipe(2, 5)
    c.kill(*ALL)
    c.start(*ALL)
    c.require("P2 P27 P75", c.serves(), f"after a crash of all seven and two lost disks: {c.summary()}")
    firm = next(it for it in trade.firms if it.id in trade.saved)
    c.close()
    c.kill(1, 3, 4)
    c.need(not c.is_published(0, servers=1), "the run was too quick")
    c.expect("P9", not c.is_published(20, servers=1), "a run was published by four servers")
    c.expect("P9", not firm("statement", "--run", 1, seconds=15), "a firm has the statement of a paused run")
    shutil.copytree(firm.folder, "unaware")
    c.start(3)
    c.published("P9 P73")
    trade.read_statements()
    c.start(*ALL)
    c.require("P75", c.serves(), f"after an outage: {c.summary()}")
    time.sleep(5)
    for server in ALL:
        c.firewall(*(f"tcp dport {c.port(it)} reject with tcp reset" for it in ALL if it != server))
        shutil.rmtree(firm.folder)
        shutil.copytree("unaware", firm.folder)
        c.expect("P8 P42 P75", firm("statement", "--run", 1), f"server {server} alone gives no statement")
    c.firewall()
    stranger = Firm(c, "X")
    c.operators("enrol", "--id", "X", "--firm-key", stranger.key, "--max-slots", 8, "--out", "two.json", signers=[1, 2])
    c.expect("P57", not stranger.send([("X", "FA", 1, 100)]), "two operators enrolled a firm")


@scene("load", minutes=6)
def a_run_under_faults_equals_its_rehearsal(c):
    c.open(is_audited=True)
    c.populate(200, 2000)
    with c.storm(firms=0):
        c.require("P19 P24", c.simulate("send", "--rate", 20, "--own-connections"), "not every book was saved")
        c.night("P17 P18 P73", seconds=600)
    c.require("P8", c.simulate("fetch", "--run", 1, "--out", "got.csv", "--report", "report.json"), "not every firm can fetch")
    c.need(c.run("rehearse", "--invoices", "economy.csv", "--out", "rehearsed.csv", "--seed", json.loads(read("report.json"))["seed"]))
    c.expect("P16 P39", read("got.csv") == read("rehearsed.csv"), "the run differs from its rehearsal")
    total = sum(int(row["setoff_cents"]) for row in csv.DictReader(open("got.csv")))
    audit = c.run("--json", "charter", "audit", "--charter", "charter.toml", "--key", "auditor.key", "--run", 1)
    c.expect("P40", audit.value.get("total_cents") == total, f"{total} cents were set off, and the auditor is told {audit.text}")
    optimum = optimum_of("economy.csv")
    c.expect("P35 P40", optimum * (1 - 1e-4) <= total <= optimum <= audit.value.get("upper_bound_cents", -1),
             f"{total} cents of {optimum} were set off, and the auditor is told {audit.text}")
    stranger = c.run("--json", "charter", "audit", "--charter", "charter.toml", "--key", "server-1/identity.key", "--run", 1)
    c.expect("P40", not stranger, "an operator was given the audit")


def spoil_a_night(c, liars, most):
    """Some books list an invoice twice, lack it, or have another amount. OR-Tools checks what the firms are told."""
    for liar in liars:
        c.needs_liar(liar, "--lies", "wrong-shares,framer", *(it for other in liars if other != liar for it in ("--accomplice", other)))
    c.open()
    c.need(c.run("generate", "--firms", 12, "--invoices", 120, "--no-shows", 0.1, "--disagree", 0.1, "--seed", c.options.seed,
                 "--out", "economy.csv"))
    rows = read("economy.csv").splitlines()
    write("economy.csv", "\n".join(rows + c.random.sample(rows[1:], 15)) + "\n")
    c.need(c.simulate("enrol"))
    c.require("P16 P24", c.simulate("send"), "not every book was saved")
    for _ in range(4):  # The liars may stand by in a night.
        c.night("P16 P73", seconds=600)
        if any(it["run"] and it["run"]["suspects"] for it in c.status().values()):
            break
    for server, run in ((server, it["run"]) for server, it in c.status().items()):
        spoilt = [it for it in c.need(run, "the status has no run")["strikes"] if re.search("check failed|different things", it)]
        c.record.add("figures", server=server, strikes=run["strikes"], suspects=run["suspects"])
        c.need(spoilt, "no committee was spoilt")
        c.expect("P80", len(spoilt) <= most, f"the liars {liars} spoilt {len(spoilt)} committees")
        c.expect("P80", any(set(liars) <= set(it) or set(it) <= set(liars) for it in run["suspects"]), f"the suspects are {run['suspects']}")
    c.require("P8", c.simulate("fetch", "--run", 1, "--out", "got.csv"), "not every firm can fetch")
    checked = subprocess.run([sys.executable, OPTIMUM, "economy.csv", "got.csv"], capture_output=True, text=True)
    c.require("P3 P5 P6 P16 P28", checked.returncode == 0, checked.stderr[-300:])
    optimum, total = map(int, checked.stdout.split())
    c.expect("P16 P35", total >= optimum * (1 - 1e-4), f"the run set off {total} cents of {optimum}")


@scene("liars-in-runs", minutes=2)
def one_liar_spoils_a_night_of_untidy_books(c):
    spoil_a_night(c, [1], most=3)


@scene("liars-in-runs", minutes=4)
def two_liars_spoil_a_night_of_untidy_books(c):
    spoil_a_night(c, [2, 5], most=20)
