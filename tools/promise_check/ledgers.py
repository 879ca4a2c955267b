"""Firms that owe each other, book what they are shown, and pay through `pay` on one or two computers.

Creditors never hear of a payment, and debtors enter theirs late. So only `pay` keeps a paid bill out of the runs.
"""
import csv
import io
import itertools
import os
import random
import re
import threading
import time
from collections import Counter, defaultdict
from dataclasses import dataclass

from .cooperative import PATIENCE_S, Answer, Cooperative, Firm, read, write
from .pairs import day


@dataclass
class Bill:
    debtor: str
    creditor: str
    number: str
    cents: int
    due: str
    is_paid: bool = False
    # Whether the debtor's accounts show that.
    is_entered: bool = False


def euros(cents: int) -> str:
    return f"{cents // 100}.{cents % 100:02}"


def proposal(name: str, amounts: list[tuple[Bill, int]]) -> str:
    """A ledger's pain.001, with one transfer for each bill."""
    transfers = "".join(
        f"<CdtTrfTxInf><Amt><InstdAmt Ccy='EUR'>{euros(cents)}</InstdAmt></Amt><Cdtr><Nm>Firm {bill.creditor}</Nm></Cdtr>"
        f"<RmtInf><Ustrd>Invoice {bill.number}</Ustrd></RmtInf></CdtTrfTxInf>" for bill, cents in amounts)
    sums = f"<NbOfTxs>{len(amounts)}</NbOfTxs><CtrlSum>{euros(sum(cents for _, cents in amounts))}</CtrlSum>"
    return (f"<Document><CstmrCdtTrfInitn><GrpHdr><MsgId>{name}</MsgId>{sums}</GrpHdr>"
            f"<PmtInf>{sums}{transfers}</PmtInf></CstmrCdtTrfInitn></Document>")


def transfers_in(path: str) -> list[int]:
    """The cents that a bank would move."""
    text = read(path)
    is_xml = path.endswith(".xml")
    amounts = re.findall("<InstdAmt[^>]*>([^<]*)", text) if is_xml else [it["pay"] for it in csv.DictReader(io.StringIO(text))]
    return [int(it.replace(".", "")) for it in amounts]


class Ledgers:
    def __init__(self, c: Cooperative, names: list[str]) -> None:
        self.c = c
        self.computers: dict[str, list[Firm]] = {firm.id: [firm] for firm in c.enrol(*names)}
        self.bills: list[Bill] = []
        # By firm and run, the setoffs on each number that this firm has been shown.
        self.shown: dict[str, dict[int, dict[str, int]]] = defaultdict(dict)
        self.booked: Counter[str] = Counter()
        # By firm, the arguments of its calls of `pay`, which any of its computers may repeat.
        self.requests: dict[str, list[list[str]]] = defaultdict(list)
        self.days, self.serial, self.lock = 0, itertools.count(1), threading.Lock()
        write("contacts.csv", "VatId,Name\n" + "".join(f"{name},Firm {name}\n" for name in names))
        for [computer] in self.computers.values():
            c.need(computer("contact", "--from", "contacts.csv"))

    def add_a_computer(self, name: str) -> None:
        computers = self.computers[name]
        computers.append(Firm(self.c, name, f"{name}-{len(computers)}", f"{name}/firm.key"))
        self.c.need(computers[-1]("contact", "--from", "contacts.csv"))

    def trade(self, bills_a_firm: int) -> None:
        self.days += 1
        draw, new = self.c.random, []
        for debtor in list(self.computers) * bills_a_firm:
            creditor = draw.choice([it for it in self.computers if it != debtor])
            due = day(20 + 2 * self.days + draw.randrange(8))
            new.append(Bill(debtor, creditor, str(20_000 + next(self.serial)), draw.randint(1_000, 900_000), due))
        self.c.owe([(it.debtor, it.creditor, it.number, it.cents) for it in new])
        for bill in self.bills:
            bill.is_entered |= bill.is_paid and draw.random() < 0.4
        self.bills += new

    def open_items(self, name: str) -> list[tuple[Bill, int]]:
        booked: Counter[str] = Counter()
        for run, setoffs in self.shown[name].items():
            booked.update(setoffs if run <= self.booked[name] else {})
        own = [it for it in self.bills if it.creditor == name or it.debtor == name and not it.is_entered]
        return [(it, it.cents - booked[it.number]) for it in own if it.cents > booked[it.number]]

    def send(self, computer: Firm, seconds: float = PATIENCE_S) -> Answer:
        debts = [(it.debtor, it.creditor, it.number, cents, it.due) for it, cents in self.open_items(computer.id)]
        arguments = ["send", computer.export(debts), "--booked-through", self.booked[computer.id]]
        answer: Answer = computer(*arguments, seconds=seconds) if seconds < PATIENCE_S else computer.insist(*arguments)
        return answer

    def save(self, computer: Firm) -> int:
        """Returns the run that the book is for."""
        answer = self.send(computer)
        self.c.require("P24 P46", answer.saved, f"nothing was saved for {computer.folder}: {answer.text[-250:]}")
        return int(answer.value["saved"]["run"])

    def fetch(self, name: str, run: int) -> None:
        lines = self.computers[name][0].statement(run)["invoices"]
        self.shown[name][run] = {it["number"]: it["setoff_cents"] for it in lines if it["setoff_cents"]}
        if self.c.random.random() < 0.6:
            self.booked[name] = run

    def new_request(self, name: str, draw: random.Random) -> list[str]:
        bills = [it for it in self.open_items(name) if it[0].debtor == name]
        bills = draw.sample(bills, min(len(bills), draw.randint(1, 2)))
        booked, path = ["--booked-through", str(self.booked[name])], f"request-{next(self.serial)}"
        kind = draw.choice(["number", "amount", "table", "table run", "proposal", "due"]) if bills else "due"
        if kind == "due":
            return ["--due-by", day(21 + 2 * self.days + draw.randrange(2)), "--out", ".csv"]
        if kind == "proposal":
            return [write(f"{path}.xml", proposal(path, bills)), *booked, "--out", ".xml"]
        if kind in ("number", "amount"):
            [(bill, cents), *_] = bills
            return ["--counterparty", bill.creditor, "--number", bill.number, *booked, *["--open", euros(cents)] * (kind == "amount")]
        rows = "".join(f"payable,{bill.creditor},{bill.number},{euros(cents)}\n" for bill, cents in bills)
        table = write(f"{path}.csv", "side,counterparty,number,amount\n" + rows)
        return [table, *booked, *["--out", ".csv"] * (kind == "table run")]

    def pay(self, computer: Firm, request: list[str], seconds: float = PATIENCE_S) -> Answer:
        """An `--out` of a request has only the ending, since each call writes a file of its own."""
        out = f"bank-{next(self.serial)}{request[-1]}" if "--out" in request else None
        answer: Answer = computer("pay", *([*request[:-1], out] if out else request), seconds=seconds)
        if out and answer.exit is not None:
            is_there = os.path.exists(out)
            self.c.record.add("bank_file", firm=computer.id, report=answer.value, is_success=bool(answer),
                              text=read(out) if is_there else None, transfers=transfers_in(out) if is_there else None)
        paid = {it["number"] for it in answer.value.get("bills", []) if it["pay_cents"] is not None}
        for bill in self.bills:
            bill.is_paid |= bill.number in paid and not out
        return answer

    def work(self, computer: Firm, draw: random.Random, acts: int) -> None:
        """Some commands are killed. A quarter of the requests are the firm's last one again, perhaps at the same moment."""
        for _ in range(acts):
            time.sleep(draw.uniform(0, 2))
            seconds = draw.choice([draw.uniform(0.05, 0.5), draw.uniform(1, 6), 600, 600, 600])
            if draw.random() < 0.25:
                self.send(computer, seconds)
                continue
            with self.lock:
                requests = self.requests[computer.id]
                if not requests or draw.random() < 0.75:
                    requests.append(self.new_request(computer.id, draw))
                request = requests[-1]
            run = self.pay(computer, request, seconds).value.get("payment_run")
            if run and draw.random() < 0.2:
                computer("pay", "--cancel", run, seconds=seconds)

    def at_work(self, acts: int, names: list[str] | None = None) -> list[threading.Thread]:
        threads = [threading.Thread(target=self.work, args=(computer, random.Random(self.c.random.random()), acts), daemon=True)
                   for name in names or self.computers for computer in self.computers[name]]
        for thread in threads:
            thread.start()
        return threads
