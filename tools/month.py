#!/usr/bin/env python3
"""A month of 16 firms on seven real servers, under a shifted clock. It prints the share of the clearable debt that was cleared.

Usage: tools/month.py GRIDLOCK FOLDER [--seed N] [--drop-out-days 7] [--short-terms]. It needs libfaketime and OR-Tools.

Twelve firms share an office, and five of those have only e-invoices and bank statements. The other four send their own
exports, and pay by their ledgers' proposals. All pay weekly, and some mistype, dispute, credit or pay in part. A true
ledger judges every setoff and every payment. The *ideal* has the same invoices, and clears all undisputed debts each night.
"""

from __future__ import annotations

import argparse
import csv
import datetime
import glob
import json
import os
import random
import re
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from ortools.graph.python import min_cost_flow

FIRMS, CLIENTS, WITH_EINVOICES = 16, 12, 5
NIGHTS, BACKLOG_DAYS, INVOICES_A_DAY = 26, 28, 13
DAYS = [day for day in range(31) if day % 7 != 6][:NIGHTS]
PAY_DAY, WEEK = 3, 7
START = datetime.datetime.now(datetime.timezone.utc).date()


@dataclass
class Habits:
    terms: list[int]
    """In days."""
    days_ahead: int
    """A payment run has the bills that are due within so many."""


USUAL, SHORT_TERMS = Habits([14, 30, 30, 30, 45], 6), Habits([7, 14, 14, 14, 30], 0)


@dataclass
class Invoice:
    number: str
    debtor: int
    creditor: int
    cents: int
    issued: int
    due: int
    days_ahead: int
    is_disputed: bool = False
    typed: str = ""
    """Its number in its debtor's ledger."""
    credited_on: int | None = None
    pays_in_part: bool = False
    open_cents: int = 0
    in_transit: list[tuple[int, int]] = field(default_factory=list)
    """The day and the amount of each payment. Its creditor sees that a day later."""

    def credit(self, day: int) -> int:
        cents = self.open_cents // 10 if self.credited_on == day else 0
        self.open_cents -= cents
        return cents

    def is_to_pay(self, day: int) -> bool:
        return self.issued <= day and self.due <= day + self.days_ahead and self.open_cents > 0 and not self.is_disputed

    def share_to_pay(self) -> int:
        in_part, self.pays_in_part = self.pays_in_part, False
        return self.open_cents // 2 if in_part else self.open_cents


def trade(seed: int, habits: Habits) -> list[Invoice]:
    luck = random.Random(seed)
    sizes = [luck.paretovariate(1.3) ** 0.5 for _ in range(FIRMS)]
    suppliers = [luck.choices(range(FIRMS), sizes, k=5) for _ in range(FIRMS)]
    invoices: list[Invoice] = []
    for day in [*range(-BACKLOG_DAYS, 0), *DAYS]:
        for debtor in luck.choices(range(FIRMS), sizes, k=INVOICES_A_DAY):
            creditor, number = luck.choice(suppliers[debtor]), f"RE{10_001 + len(invoices)}"
            cents = int(luck.lognormvariate(10.5, 1.0)) + 100
            it = Invoice(number, debtor, creditor, cents, day, day + luck.choice(habits.terms), habits.days_ahead, open_cents=cents)
            it.is_disputed = luck.random() < 0.02
            it.typed = number[2:] if luck.random() < 0.02 and debtor >= WITH_EINVOICES else number
            it.credited_on = day + luck.randrange(1, 10) if luck.random() < 0.04 else None
            it.pays_in_part = luck.random() < 0.15 and debtor >= CLIENTS
            if creditor != debtor and it.due > PAY_DAY - WEEK + habits.days_ahead:
                invoices.append(it)
    return invoices


def ideal(invoices: list[Invoice]) -> list[int]:
    """What it clears each night."""
    cleared = []
    for day in DAYS:
        for it in invoices:
            it.credit(day)
            if day % WEEK == PAY_DAY and it.is_to_pay(day):
                it.open_cents -= it.share_to_pay()
        debts = [it for it in invoices if it.issued <= day and not it.is_disputed]
        flow = min_cost_flow.SimpleMinCostFlow()
        arcs = [flow.add_arc_with_capacity_and_unit_cost(it.debtor, it.creditor, it.open_cents, -1) for it in debts]
        assert flow.solve() == flow.OPTIMAL
        for it, arc in zip(debts, arcs, strict=True):
            it.open_cents -= flow.flow(arc)
        cleared.append(-flow.optimal_cost())
    return cleared


def euros(cents: int) -> str:
    return f"{cents // 100}.{cents % 100:02}"


def date(day: int) -> str:
    return str(START + datetime.timedelta(day))


def iban(firm: int) -> str:
    account = f"{firm + 1:018}"
    return f"DE{98 - int(account + '131400') % 97:02}{account}"


def folder(firm: int) -> str:
    return f"{'office' if firm < CLIENTS else 'others'}/F{firm}"


def einvoice(it: Invoice, number: str, cents: int, day: int) -> str:
    def party(role: str, firm: int) -> str:
        vat = f"<PartyTaxScheme><CompanyID>F{firm}</CompanyID><TaxScheme><ID>VAT</ID></TaxScheme></PartyTaxScheme>"
        return f"<{role}><Party><PartyName><Name>Firm {firm}</Name></PartyName>{vat}</Party></{role}>"

    earlier = f"<BillingReference><InvoiceDocumentReference><ID>{it.number}</ID></InvoiceDocumentReference></BillingReference>"
    kind = "<InvoiceTypeCode>380</InvoiceTypeCode>" if number == it.number else f"<InvoiceTypeCode>381</InvoiceTypeCode>{earlier}"
    return (
        f"<Invoice><ID>{number}</ID><IssueDate>{date(day)}</IssueDate><DueDate>{date(it.due)}</DueDate>{kind}"
        f"<DocumentCurrencyCode>EUR</DocumentCurrencyCode>{party('AccountingSupplierParty', it.creditor)}{party('AccountingCustomerParty', it.debtor)}"
        f"<PaymentMeans><PayeeFinancialAccount><ID>{iban(it.creditor)}</ID></PayeeFinancialAccount></PaymentMeans>"
        f"<LegalMonetaryTotal><PayableAmount>{euros(cents)}</PayableAmount></LegalMonetaryTotal></Invoice>"
    )


def proposal(firm: int, day: int, bills: list[tuple[Invoice, int]]) -> str:
    sums = f"<NbOfTxs>{len(bills)}</NbOfTxs><CtrlSum>{euros(sum(cents for _, cents in bills))}</CtrlSum>"
    transfers = "".join(
        f"<CdtTrfTxInf><PmtId><EndToEndId>{it.typed}</EndToEndId></PmtId><Amt><InstdAmt Ccy='EUR'>{euros(cents)}</InstdAmt></Amt>"
        f"<Cdtr><Nm>Firm {it.creditor}</Nm></Cdtr><CdtrAcct><Id><IBAN>{iban(it.creditor)}</IBAN></Id></CdtrAcct>"
        f"<RmtInf><Ustrd>Invoice {it.typed}</Ustrd></RmtInf></CdtTrfTxInf>\n"
        for it, cents in bills
    )
    return (
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pain.001.001.03'><CstmrCdtTrfInitn>"
        f"<GrpHdr><MsgId>M{day}</MsgId><CreDtTm>{date(day)}T09:00:00</CreDtTm>{sums}<InitgPty><Nm>Firm {firm}</Nm></InitgPty></GrpHdr>"
        f"<PmtInf><PmtInfId>P{day}</PmtInfId><PmtMtd>TRF</PmtMtd>{sums}<ReqdExctnDt>{date(day)}</ReqdExctnDt><Dbtr><Nm>Firm {firm}</Nm></Dbtr>"
        f"<DbtrAcct><Id><IBAN>{iban(firm)}</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>\n{transfers}</PmtInf></CstmrCdtTrfInitn></Document>"
    )


class Month:
    def __init__(self, program: str, invoices: list[Invoice]) -> None:
        self.program = program
        self.invoices = invoices
        self.by_number = {number: it for it in invoices for number in (it.typed, it.number)}
        self.day = 0
        self.cleared = [0] * NIGHTS
        self.twice = 0
        self.commands: Counter[int] = Counter()
        """The office's, by day."""
        self.environment = {
            **os.environ,
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME_TIMESTAMP_FILE": os.path.abspath("clock"),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }
        Path("clock").write_text("+0d")

    def run(self, *words: str) -> Any:
        done = subprocess.run([self.program, "--json", *words], env=self.environment, capture_output=True, text=True, check=False)
        with open("log.txt", "a") as log:
            print(f"day {self.day}:", *words, "\n", done.stdout, file=log)
        return json.loads(done.stdout.splitlines()[-1])

    def firm(self, firm: int, *words: str) -> Any:
        return self.run("firm", "--dir", folder(firm), *words)

    def office(self, *words: str) -> Any:
        self.commands[self.day] += 1
        return self.run("firm", *words)

    def operators(self, *words: str) -> None:
        self.run("charter", *words, "--charter=coop/charter.toml", *(f"--key=coop/server-{it}/identity.key" for it in range(1, 6)))

    def write(self, path: str, text: str) -> None:
        Path(path).write_text(text)
        os.utime(path, (time.time() + 86_400 * self.day,) * 2)

    def found(self, drop_out_days: str) -> None:
        for firm in range(FIRMS):
            key = self.firm(firm, "init", "--charter=coop/charter.toml", f"--id=F{firm}")["key"]
            self.operators("enrol", f"--id=F{firm}", f"--firm-key={key}")
            self.firm(firm, "choose", f"--drop-out-days={drop_out_days}")
            Path(folder(firm), "inbox").mkdir()
        for firm in range(WITH_EINVOICES):
            self.firm(firm, "pay", "--due-by=2000-01-01", f"--from={iban(firm)}", "--out=none.xml")

    def deliver(self, it: Invoice, number: str, cents: int, day: int) -> None:
        for firm in (it.creditor, *([] if it.is_disputed else [it.debtor])):
            if firm < WITH_EINVOICES:
                self.write(f"{folder(firm)}/inbox/{number}.xml", einvoice(it, number, cents, day))

    def keep_the_books(self) -> None:
        """Enters the day's invoices and credit notes, and writes each export and each bank statement."""
        for it in self.invoices:
            if max(it.issued, 0) == self.day:
                self.deliver(it, it.number, it.cents, it.issued)
            if cents := it.credit(self.day):
                self.deliver(it, it.number.replace("RE", "K"), cents, self.day)
        for firm in range(FIRMS):
            own = [it for it in self.invoices if firm in (it.debtor, it.creditor) and it.issued <= self.day]
            if firm < WITH_EINVOICES:
                self.write_bank_statement(firm, own)
                continue
            rows = ["side,counterparty,name,number,amount,issued,due"]
            for it in own:
                side, other, number = ("payable", it.creditor, it.typed) if it.debtor == firm else ("receivable", it.debtor, it.number)
                if it.open_cents > 0 and not (it.is_disputed and it.debtor == firm):
                    rows.append(f"{side},F{other},Firm {other},{number},{euros(it.open_cents)},{date(it.issued)},{date(it.due)}")
            self.write(f"{folder(firm)}/inbox/open.csv", "\n".join(rows))

    def write_bank_statement(self, firm: int, own: list[Invoice]) -> None:
        entries = ""
        for it in own:
            direction, role, other = ("DBIT", "Cdtr", it.creditor) if it.debtor == firm else ("CRDT", "Dbtr", it.debtor)
            entries += "".join(
                f"<Ntry><Amt Ccy='EUR'>{euros(cents)}</Amt><CdtDbtInd>{direction}</CdtDbtInd><BookgDt><Dt>{date(day)}</Dt></BookgDt>"
                f"<AcctSvcrRef>{day}{it.number}</AcctSvcrRef><NtryDtls><TxDtls><RltdPties><{role}><Nm>Firm {other}</Nm></{role}></RltdPties>"
                f"<RmtInf><Ustrd>{it.typed}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>"
                for day, cents in it.in_transit
                if day == self.day - 1
            )
        if entries:
            self.write(f"{folder(firm)}/inbox/bank-{self.day}.xml", f"<Document><BkToCstmrStmt><Stmt>{entries}</Stmt></BkToCstmrStmt></Document>")

    def settle(self, it: Invoice, cents: int) -> None:
        self.twice += max(cents - it.open_cents, 0)
        it.open_cents = max(it.open_cents - cents, 0)

    def carry_out(self, file: str | None) -> None:
        """The bank pays what the file says."""
        if file is None:
            return
        text = Path(file).read_text(encoding="utf-8-sig")
        by_xml = re.findall(r"<EndToEndId>(\w+)<.*?<InstdAmt[^>]*>([\d.]+)<", text, re.DOTALL)
        for number, amount in by_xml or [(row["number"], row["pay"]) for row in csv.DictReader(text.splitlines())]:
            cents = int(amount.replace(".", ""))
            self.settle(self.by_number[number], cents)
            self.by_number[number].in_transit.append((self.day, cents))

    def answer_the_waits(self, report: Any) -> None:
        """The office says truly what is open: for all that it can at once, and for the others one by one."""
        for client in report["clients"]:
            if all(it["code"] != "confirm" for it in client["attention"]):
                continue
            for held in self.office("--dir", client["folder"], "confirm", "--all").get("held_back", []):
                invoice = held["invoice"]
                if cents := self.by_number[invoice["number"]].open_cents:
                    words = [f"--counterparty={invoice['counterparty']}", f"--number={invoice['number']}", f"--open={euros(cents)}"]
                    self.office("--dir", client["folder"], "confirm", *words)

    def work(self, booked: int) -> None:
        self.office("clients", "office", "--send")
        self.keep_the_books()
        is_pay_day = self.day % WEEK == PAY_DAY
        paying = [f"--pay-due-by={date(self.day + self.invoices[0].days_ahead)}"] if is_pay_day else []
        report = self.office("clients", "office", "--send", f"--booked-through={booked}", *paying)
        for client in report["clients"]:
            self.carry_out(client["to_bank"])
        if self.day % WEEK == PAY_DAY - 1:
            self.answer_the_waits(report)
        for firm in range(CLIENTS, FIRMS):
            sent = self.firm(firm, "send", f"{folder(firm)}/inbox", f"--booked-through={booked}")
            for rest in (it["invoice"] for it in sent.get("held_back", []) if "was paid in part" in it["message"]):
                left = euros(self.by_number[rest["number"]].open_cents)
                self.firm(firm, "confirm", f"--counterparty={rest['counterparty']}", f"--number={rest['number']}", f"--open={left}")
            if is_pay_day and (bills := [(it, it.share_to_pay()) for it in self.invoices if it.debtor == firm and it.is_to_pay(self.day)]):
                self.write("proposal.xml", proposal(firm, self.day, bills))
                self.carry_out(self.firm(firm, "pay", "proposal.xml", f"--booked-through={booked}", f"--out={folder(firm)}/run-{self.day}.xml").get("file"))

    def night(self, run: int) -> None:
        self.operators("close")
        while "error" in self.firm(FIRMS - 1, "statement", f"--run={run}"):
            time.sleep(1)

        def statement(firm: int) -> Any:
            return self.firm(firm, "statement", f"--run={run}")

        for lines in ThreadPoolExecutor(4).map(statement, range(FIRMS)):
            for line in (it for it in lines["invoices"] if it["side"] == "payable"):
                self.settle(self.by_number[line["number"]], line["setoff_cents"])
                self.cleared[run - 1] += line["setoff_cents"]

    def play(self, drop_out_days: str) -> None:
        self.run("local", "--dir=coop")
        try:
            self.found(drop_out_days)
            for booked, self.day in enumerate(DAYS):
                Path("clock.new").write_text(f"+{self.day}d")
                os.replace("clock.new", "clock")
                time.sleep(2)
                self.work(booked)
                self.night(booked + 1)
                print(f"Night {booked + 1}: {euros(sum(self.cleared))} so far, and {self.commands[self.day]} commands today.", flush=True)
        finally:
            self.run("local", "--dir=coop", "--stop")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--drop-out-days", default="off")
    parser.add_argument("--short-terms", action="store_true", help="most bills are due in 14 days, and are paid once overdue")
    args = parser.parse_args()
    habits = SHORT_TERMS if args.short_terms else USUAL
    program = os.path.abspath(args.program)
    args.folder.mkdir()
    os.chdir(args.folder)
    month = Month(program, trade(args.seed, habits))
    month.play(args.drop_out_days)
    clearable = ideal(trade(args.seed, habits))
    last_pay_day = max(day for day in DAYS if day % WEEK == PAY_DAY)
    late = [it for it in month.invoices if it.is_to_pay(last_pay_day) and not it.in_transit]
    print(f"{len(month.invoices)} invoices.")
    for first in (0, 1):
        real, best = sum(month.cleared[first:]), sum(clearable[first:])
        print(f"From night {first + 1} on, cleared {euros(real)} of {euros(best)}: {100 * real / best:.1f}%.")
    print(f"Settled twice: {euros(month.twice)}. Due and never paid: {len(late)}, for {euros(sum(it.open_cents for it in late))}.")
    print(f"The office's commands: {month.commands.total() / NIGHTS:.1f} a day, and at most {max(month.commands.values())}.")


if __name__ == "__main__":
    main()
