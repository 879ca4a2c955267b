"""The cases behind known issues of a firm's accounts, as the README listed them at 640f95c."""
import datetime
import json
import os

from .. import files
from ..cooperative import Firm, read, write
from . import scene
from .firms import BAKER, MILLER, fetch_all


@scene("known-issues", minutes=2)
def two_numbers_and_two_wrong_answers(c):
    c.open()
    a, b, x, y = firms = c.enrol("A", "B", "X", "Y")
    debts = c.owe([("A", "B", 1, 10000)], other_numbers=["9"]) + [("A", "B", 9, 10000), ("B", "A", 2, 50000)]
    debts += c.owe([("X", "Y", 1, 10000), ("Y", "X", 2, 3000)])
    for firm in firms:
        firm.save(debts)
    c.night()
    c.owe([("X", "Y", 1, 7000)])  # So 30.00 is paid. Neither firm has booked the setoff of 30.00, and both say that they have.
    for firm in x, y:
        firm.send([("X", "Y", 1, 7000), ("Y", "X", 3, 50000)], "--booked-through", 1, "--as-stated")
    c.night()
    fetch_all(c, firms)


@scene("known-issues")
def what_only_the_old_folder_knew(c):
    c.open()
    a, b, baker, miller = c.enrol("A", "B", BAKER, MILLER)
    debts = [("A", "B", 1, 1000), ("B", "A", 2, 1000)]
    a.save(debts)
    b.save(debts)
    c.need(a.insist("pay-day", "--counterparty", "B", "--number", 1, datetime.date.today()))
    a.save(debts[1:])
    laptop = Firm(c, "A", "laptop", key="A/firm.key")
    c.need(laptop.insist("recover"))
    laptop.send(debts)

    invoice = files.ubl(41, "2027-01-02", 380, MILLER, BAKER, "10.00")
    write("inbox/41.xml", invoice)
    write("inbox/7.xml", files.ubl(7, "2027-01-02", 380, BAKER, MILLER, "10.00"))
    c.need(miller.insist("send", "inbox"))
    write("inbox/credit.xml", files.ubl("C1", "2027-01-03", 381, MILLER, BAKER, "10.00", corrects=41))
    c.need(baker.insist("send", "inbox"))
    os.remove("inbox/credit.xml")
    recovered = Firm(c, BAKER, "recovered", key=f"{BAKER}/firm.key")
    c.need(recovered.insist("recover"))
    recovered.insist("send", "inbox")
    c.night()
    c.expect("P47", not b.set_off(1, 1), "an invoice that one export lacked was set off on its pay day")
    c.expect("P48", not miller.set_off(1, 41), "a recovered folder sent a credited e-invoice, which was set off")


@scene("known-issues")
def an_interrupted_addition(c):
    c.open()
    [a] = c.enrol("A")
    a.save([("A", "B", 1, 1000)])
    c.reachable_by_firms()
    c.need(a("send", a.export([("A", "B", 1, 400)]), "--add", seconds=1).exit is None, "the sending was not interrupted")
    c.firewall()
    c.expect("P21", a("status").value["has_unsaved_changes"], "`status` does not tell of an interrupted addition")
    a.send([("A", "B", 2, 500)], "--add")
    c.need(a("list-for", "--counterparty", "B", "--out", "list.json"))
    is_lowered = 400 in (it["amount_cents"] for it in json.loads(read("list.json"))["invoices"])
    c.expect("P21", is_lowered or a("status").value["has_unsaved_changes"], "after another addition, an interrupted one is forgotten")
