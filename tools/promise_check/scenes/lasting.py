"""What must outlast months, or every disk that first held it."""
import os
import struct
import time

from ..cooperative import ALL, Cooperative, Firm, read, write
from ..pairs import CLAIM, Pair, day
from . import scene
from .payments import bank_shows
from .servers import bills


def open_with_a_pair(c: Cooperative) -> Pair:
    """The firms' clock can be moved too."""
    write("clock", bytes(256))
    c.open()
    os.environ.update(LD_PRELOAD=f"{c.options.out}/shim.so", FAULTS=os.path.abspath("clock"))
    debtor, creditor = c.enrol("D", "C")
    c.firms = []
    return Pair(c, debtor, creditor, [])


def send_for_80_days(c: Cooperative, p: Pair) -> None:
    for days in 0, 40, 80:
        c.set_clock(days * 86400, *ALL)
        with open("clock", "r+b") as file:
            file.write(struct.pack("q", days * 86400))
        p.debtor.saves("send @")
        c.play_a_fault(c.random, c.random.sample(ALL, 2))
        c.set_clock(days * 86400, *ALL)


def withdrawn_invoices_return_after_months(c: Cooperative) -> None:
    """A withdrawn e-invoice and a credited one are filed away. After 80 days they are put back, on a new computer."""
    p = open_with_a_pair(c)
    p.debtor.receive("41=1000 42=200 43=5")
    p.debtor.receive("C1=200", 381, "42")
    p.debtor.saves("send @")
    p.debtor.saves(f"withdraw {p.bill(41)}")
    p.debtor.discard("41.xml 42.xml C1.xml")
    send_for_80_days(c, p)

    laptop = p.debtor.other_computer()
    for desk in laptop, p.creditor:
        desk.receive("41=1000 42=200 43=5")
        desk.saves("send @")
    c.night()
    euros = p.euros_set_off()
    c.expect("P111 P131", euros == 5, f"{euros} were set off, where only a bill of 5 was neither withdrawn nor credited")
    c.need(laptop(f"withdraw --undo {p.bill(41)}"))
    laptop.receive("41=1000")
    os.utime(f"{laptop.files}/41.xml", (time.time() + 80 * 86400,) * 2)
    laptop.saves("send @")
    c.night()
    euros = p.euros_set_off()
    c.expect("P46 P131", euros == 1005, f"after one withdrawal was lifted, {euros} were set off in all, and not 1005")


def paid_invoices_return_after_months(c: Cooperative) -> None:
    """One e-invoice is paid by a bank statement, and one is just filed away. Both return, as they were and redated."""
    p = open_with_a_pair(c)
    p.debtor.receive("20041=1000 20042=200 20043=5")
    p.debtor.saves("send @")
    bank_shows(p, 1000, "Invoice 20041")
    p.debtor.saves("send @")
    p.debtor.discard("20041.xml 20042.xml bank.xml")
    send_for_80_days(c, p)

    laptop = p.debtor.other_computer()
    for desk in laptop, p.creditor:
        desk.receive("20041=1000 20042=200 20043=5")
        desk.saves("send @")
    c.night()
    euros = p.euros_set_off()
    c.expect("P111 P127 P133", euros == 5, f"{euros} were set off, where only a bill of 5 was unpaid")
    write(f"{laptop.files}/20041.xml", read(f"{laptop.files}/20041.xml").replace(day(), day(80)))
    c.need(laptop(f"withdraw --undo {p.bill(20042)}"))
    for number in 20041, 20042:
        os.utime(f"{laptop.files}/{number}.xml", (time.time() + 80 * 86400,) * 2)
    laptop.saves("send @")
    c.night()
    euros = p.euros_set_off()
    c.expect("P46 P133", euros == 205, f"after one was reopened and one redated, {euros} were set off, and not 205")


def withdrawals_outgrow_the_quota(c: Cooperative) -> None:
    """The quota is cut far below 400 old withdrawals, and raised again. Then a new computer sends those bills."""
    p = open_with_a_pair(c)
    many = " ".join(f"{number}=10" for number in range(1000, 1400))
    p.debtor.receive(many)
    p.debtor.saves("send @")
    p.debtor.saves("withdraw --all")
    c.need(p.debtor(f"withdraw --undo {p.bill(int(CLAIM))}"))
    p.debtor.discard(many.replace("=10", ".xml"))
    send_for_80_days(c, p)
    for quota in 12, 512:
        c.need(c.operators("replace-key", "--id", "D", "--firm-key", p.debtor.firm.key, "--max-slots", quota))
        p.debtor.saves("send @")

    c.firms_clock = 80 * 86400
    debts = [("D", "C", number, 1000) for number in range(1000, 1400)] + [("C", "D", 901, 5_000_000)]
    laptop = p.debtor.other_computer()
    laptop.firm.save(debts, "--as-stated")
    for number in 901, 1000:
        laptop(f"withdraw --undo {p.bill(number)}")
    for desk in laptop, p.creditor:
        desk.firm.save(debts, "--as-stated")
    c.night()
    euros = p.euros_set_off()
    c.expect("P111 P131 P133", euros == 10, f"{euros} were set off, where one withdrawal of 10 was lifted")


def a_large_book_outlives_all_its_disks(c: Cooperative) -> None:
    """Each disk is lost in turn. While its server copies the book, each other server is killed once."""
    c.open()
    [firm] = c.enrol("L", quota=1 << 20)
    c.need(firm("padding", "--at-least", 100_000))
    firm.save(bills(firm, 50))
    for server in ALL:
        c.wipe(server)
        c.start(server)
        for holder in (it for it in ALL if it != server):
            time.sleep(c.random.uniform(0.2, 1))
            c.kill(holder)
            c.start(holder)
        c.require("P75", c.serves(seconds=180), f"server {server} does not get the book: {c.summary()}")
    again = Firm(c, "L", "again", key="L/firm.key").insist("recover")
    c.expect("P2 P51", again.value.get("invoices") == 50, f"the book is not whole: {again.text[-200:]}")


for play in withdrawn_invoices_return_after_months, paid_invoices_return_after_months, withdrawals_outgrow_the_quota:
    scene("settled-twice", minutes=2)(play)
scene("large-stores", minutes=3)(a_large_book_outlives_all_its_disks)
