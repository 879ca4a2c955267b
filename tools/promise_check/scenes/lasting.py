"""What must outlast months, or every disk that first held it."""
import os
import struct
import time

from ..cooperative import ALL, Cooperative, Firm, write
from ..pairs import Pair
from . import scene
from .servers import bills


def withdrawn_invoices_return_after_months(c: Cooperative) -> None:
    """A withdrawn e-invoice and a credited one are filed away. After 80 days they are put back, on a new computer."""
    write("clock", bytes(256))
    c.open()
    os.environ.update(LD_PRELOAD=f"{c.options.out}/shim.so", FAULTS=os.path.abspath("clock"))
    debtor, creditor = c.enrol("D", "C")
    c.firms = []
    p = Pair(c, debtor, creditor, [])
    p.debtor.receive("41=1000 42=200 43=5")
    p.debtor.receive("C1=200", 381, "42")
    p.debtor.saves("send @")
    p.debtor.saves(f"withdraw {p.bill(41)}")
    p.debtor.discard("41.xml 42.xml C1.xml")
    for days in 0, 40, 80:
        c.set_clock(days * 86400, *ALL)
        with open("clock", "r+b") as file:
            file.write(struct.pack("q", days * 86400))
        p.debtor.saves("send @")
        c.play_a_fault(c.random, c.random.sample(ALL, 2))
        c.set_clock(days * 86400, *ALL)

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


scene("settled-twice", minutes=2)(withdrawn_invoices_return_after_months)
scene("large-stores", minutes=3)(a_large_book_outlives_all_its_disks)
