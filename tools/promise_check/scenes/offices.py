"""What a person or an office says once: `confirm`, a payment day for all clients, a month's close, and a notice's numbers."""
import glob
import os
import shutil

from ..cooperative import ALL, Answer, Cooperative, Firm, read, write
from ..ledgers import transfers_in
from ..pairs import NIGHT, Pair, Story, day, play
from . import scene
from .payments import bank_shows


def confirm_all_brings_back_only_what_waits(p: Pair) -> Story:
    bills = "20041=1000 20042=200 20043=30 20044=4"
    p.creditor_offers(bills)
    p.debtor.receive(bills)
    p.debtor.saves("watch --once @")
    p.debtor.saves(f"withdraw {p.bill(20041)}")
    p.c.need(p.debtor(f"pay {p.bill(20042)} --booked-through 0"))
    p.debtor.receive("C1=30", 381, "20043")
    bank_shows(p, 77, "Thank you")
    rounds = [p.debtor("watch --once @") for _ in range(2)]
    told = [sum(it["error"]["code"] == "confirm" for it in answer.events("problem")) for answer in rounds]
    p.c.expect("P142", told == [1, 0], f"`watch` told {told} times that an invoice waits")
    p.c.expect("P140", not p.debtor("status").value["refunds"], "a bank entry shows a refund")
    yield NIGHT
    p.c.expect("P140", not p.euros_set_off(), "a bill that may be paid was set off")
    p.debtor.other_computer()("confirm --all")
    yield NIGHT
    p.c.expect("P141", p.euros_set_off() >= 4, "`confirm --all` has not ended a wait")
    return 4


def confirm_by_number_ends_a_withdrawal(p: Pair) -> Story:
    p.creditor_offers("41=1000 42=5")
    p.debtor.export("41=1000 42=5")
    p.debtor.saves("send @")
    for number in 41, 42:
        p.debtor.saves(f"withdraw {p.bill(number)}")
    p.debtor(f"confirm {p.bill(42)}")
    yield NIGHT
    p.c.expect("P141", p.euros_set_off() >= 5, "`confirm` has not ended a withdrawal")
    return 5


@scene("confirming", minutes=2)
def confirm_under_faults(c: Cooperative) -> None:
    c.open()
    with c.storm():
        play(c, "P141", [confirm_all_brings_back_only_what_waits, confirm_by_number_ends_a_withdrawal])


@scene("offices", minutes=3)
def an_office_books_and_pays_under_faults(c: Cooperative) -> None:
    """Each client owes the next more than the circle clears, so each has one bill to pay."""
    c.open()
    firms = c.enrol("A", "B", "C")
    debts = c.owe([("A", "B", 41, 100_000, day(30)), ("B", "C", 42, 80_000, day(30)), ("C", "A", 43, 30_000, day(30)),
                   ("C", "A", 44, 20_000, day(31))])
    left = {"A": [50_000], "B": [30_000], "C": []}
    os.mkdir("office")
    for firm in firms:
        shutil.move(firm.folder, folder := f"office/{firm.id}")
        firm.folder = folder
        write(f"{folder}/inbox/open.csv", read(firm.export(debts)))
        os.remove(f"{folder}.csv")

    def office(*arguments: str, seconds: float = 240) -> Answer:
        answer: Answer = c.run("--json", "firm", "clients", "office", "--send", *arguments, seconds=seconds)
        c.record.add("office", arguments=arguments, exit=answer.exit, got=answer.values)
        return answer

    with c.storm():
        c.expect("P155", office().value.get("saved") == 3, "an office's clients are not saved")
        c.close()
        pay = ["--booked-through", "0", "--pay-due-by", day(40)]
        for seconds in c.random.uniform(0.1, 1), 20:
            office(*pay, seconds=seconds)
        c.published()
        for seconds in c.random.uniform(0.1, 1), 240, 240:
            office(*pay, seconds=seconds)
    for firm in firms:
        paid = [cents for path in glob.glob(f"{firm.folder}/to-bank/*") for cents in transfers_in(path)]
        c.expect("P143 P155", paid == left[firm.id], f"the office pays {paid} cents for {firm.id}, who owes {left[firm.id]}")
        statement = firm.statement(1)
        month = firm("statement", "--month", statement["date"][:7]).value
        totals = [it["payables"]["setoff_cents"] for it in month["statements"]]
        c.expect("P156", totals == [50_000], f"the month of {firm.id} is {month}")


@scene("notices")
def a_notice_proves_references(c: Cooperative) -> None:
    c.open()
    a, b = c.enrol("A", "B")
    debts = [("A", "B", 77_041, 100_000), ("B", "A", 77_900, 30_000)]
    a.save(debts)
    b.save(debts)
    c.night()
    b.statement(1)
    c.need(a("notice", "--run", 1, "--counterparty", "B", "--out", "notice.txt"))
    for reader, numbers in (b, {"77041", "77900"}), (Firm(c, "Stranger"), {None}):
        lines = reader("verify-notice", "notice.txt").value["invoices"]
        c.expect("P157", {it["number"] for it in lines} == numbers and all(it["reference"] for it in lines), f"{reader.id} is shown {lines}")
        c.need("77041" in read("notice.txt"), "the notice has no number to alter")
        altered = write("altered.txt", read("notice.txt").replace("77041", "77042"))
        c.expect("P53 P157", not reader("verify-notice", altered), f"{reader.id} takes a notice with another number")


@scene("notices", minutes=2)
def a_notice_of_each_statement_that_a_folder_has(c: Cooperative) -> None:
    """Each folder gets its statement by another command, beside two liars. Then the servers are lost."""
    liars = c.random.sample(ALL, 2)
    c.needs_liar(liars[0], "--lies", "replayer,poisoner,misleader", "--accomplice", liars[1])
    c.needs_liar(liars[1], "--lies", "replayer,forger", "--accomplice", liars[0])
    c.open()
    a, b = c.enrol("A", "B")
    debts = c.owe([("A", "B", 41, 100_000), ("B", "A", 900, 30_000)])
    a.save(debts)
    b.save(debts)
    pay = ["pay", "--counterparty", "B", "--number", "41", "--booked-through", "0"]
    commands = [pay, ["status"], ["statement", "--run", "1"], ["watch", "--once"]] * 3
    folders = [Firm(c, "A", f"A-{place}", "A/firm.key") for place in range(len(commands))]
    c.close()
    c.need(a(*pay))
    for folder, command in zip(folders, commands, strict=True):
        folder(*command)
    c.kill(*ALL)
    for folder, command in zip([a, *folders], [["pay that waits"], *commands], strict=True):
        if folder("statement", "--run", 1, "--offline"):
            answer = folder("notice", "--run", 1, "--counterparty", "B", "--out", "notice.txt", seconds=20)
            c.expect("P153", answer, f"{folder.folder} has a statement by `{command[0]}`, and no notice: {answer.text[-100:]}")
