"""Bills that a bank statement or a later export shows as paid. The creditor has not heard of that."""
from ..cooperative import Cooperative, write
from ..pairs import NIGHT, Pair, Story, day, play
from . import scene
from .twice import a_plain_bill_is_set_off


def bank_shows(p: Pair, euros: int, text: str, hides_the_name: bool = False) -> None:
    name = "A Factor" if hides_the_name else f"Firm {p.creditor_id}"
    write(f"{p.debtor.files}/bank.xml", f"""<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.02"><BkToCstmrStmt><Stmt><Ntry>
<Amt Ccy="EUR">{euros}.00</Amt><CdtDbtInd>DBIT</CdtDbtInd><Sts>BOOK</Sts><BookgDt><Dt>{day()}</Dt></BookgDt>
<NtryDtls><TxDtls><RltdPties><Cdtr><Nm>{name}</Nm></Cdtr></RltdPties><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls>
</NtryDtls></Ntry></Stmt></BkToCstmrStmt></Document>""")


def send_an_einvoice(p: Pair) -> None:
    p.creditor_offers("20041=1000")
    p.debtor.receive("20041=1000")
    p.debtor.saves("send @")


def pay_an_exported_bill(p: Pair, left: str = "") -> None:
    p.creditor_offers("41=1000")
    for bills in "41=1000", left:
        p.debtor.export(bills)
        p.debtor.saves("send @")


def a_payment_leaves_other_bills_in(p: Pair) -> Story:
    p.creditor_offers("20041=1000 20042=5")
    p.debtor.receive("20041=1000 20042=5")
    bank_shows(p, 1000, "Invoice 20041")
    p.debtor.saves("send @")
    yield NIGHT
    p.c.expect("P46", p.euros_set_off() >= 5, "an unpaid bill was left out")
    return 5


def the_bank_statement_goes_before_another_computer_sends(p: Pair) -> Story:
    send_an_einvoice(p)
    bank_shows(p, 1000, "RE20041")
    p.debtor.saves("watch --once @")
    p.debtor.discard("bank.xml")
    p.debtor.other_computer()("send @")
    yield NIGHT
    return 0


def an_einvoice_is_paid_before_it_was_ever_sent(p: Pair) -> Story:
    p.creditor_offers("20041=1000")
    p.debtor.receive("20041=1000")
    bank_shows(p, 1000, "Thank you")
    p.debtor.saves("send @")
    p.debtor.discard("bank.xml")
    p.debtor("send @")
    yield NIGHT
    return 0


def an_added_bank_statement_has_only_the_name(p: Pair) -> Story:
    send_an_einvoice(p)
    bank_shows(p, 980, "Less 2 percent")
    p.debtor.saves("send --add @/bank.xml")
    yield NIGHT
    return 0


def a_bank_statement_with_only_the_name_is_added_on_another_computer(p: Pair) -> Story:
    send_an_einvoice(p)
    bank_shows(p, 980, "Less 2 percent")
    p.debtor.other_computer()("send --add @/bank.xml")
    yield NIGHT
    return 0


def a_bank_statement_is_added_on_a_computer_that_knows_one_of_its_bills(p: Pair) -> Story:
    p.creditor_offers("20040=5 20041=1000")
    p.debtor.receive("20040=5")
    p.debtor.saves("send @")
    p.debtor.receive("20041=1000")
    p.debtor.other_computer().saves("send @")
    bank_shows(p, 1005, "Invoices 20040 and 20041")
    p.debtor("send --add @/bank.xml")
    yield NIGHT
    return 0


def an_added_bank_statement_has_only_the_amount(p: Pair) -> Story:
    send_an_einvoice(p)
    bank_shows(p, 1000, "Thank you", hides_the_name=True)
    p.debtor.saves("send --add @/bank.xml")
    p.debtor("send --add @/20041.xml")
    yield NIGHT
    return 0


def a_bank_statement_is_added_to_an_export_that_is_sent_again(p: Pair) -> Story:
    p.creditor_offers("20041=1000")
    p.debtor.export("20041=1000")
    p.debtor.saves("send @/open.csv")
    bank_shows(p, 1000, "Invoice 20041")
    p.debtor.saves("send --add @/bank.xml")
    for command in "watch --once", "send":
        p.debtor(f"{command} @/open.csv")
    yield NIGHT
    return 0


def a_bank_statement_goes_after_a_failed_sending(p: Pair) -> Story:
    send_an_einvoice(p)
    bank_shows(p, 1000, "Invoice 20041")
    p.debtor.fails("send @")
    p.debtor.discard("bank.xml")
    p.debtor("send @")
    yield NIGHT
    return 0


def a_bank_statement_goes_before_a_new_key(p: Pair) -> Story:
    send_an_einvoice(p)
    bank_shows(p, 1000, "Invoice 20041")
    p.debtor.saves("send @")
    p.debtor.discard("bank.xml")
    heir = p.debtor.with_a_new_key(keeps_the_folder=False)
    heir("recover")
    heir("send @")
    yield NIGHT
    return 0


def an_old_export_is_copied_to_another_computer(p: Pair) -> Story:
    pay_an_exported_bill(p)
    laptop = p.debtor.other_computer()
    for command in "send", "watch --once", "send --add":
        laptop.export("41=1000")
        laptop(f"{command} @")
    yield NIGHT
    return 0


def an_old_export_is_copied_a_run_after_a_part_payment(p: Pair) -> Story:
    pay_an_exported_bill(p, "41=400")
    yield NIGHT
    for _ in range(2):
        p.debtor.export("41=1000")
        p.debtor("send @ --booked-through 1")
    yield NIGHT
    return 0


def an_old_export_lacks_a_payment_on_account(p: Pair) -> Story:
    pay_an_exported_bill(p, "41=1000 Z1=-1000")
    for _ in range(2):
        p.debtor.export("41=1000")
        p.debtor("send @")
    yield NIGHT
    return 0


def bank_statements_and_copied_exports(c: Cooperative) -> None:
    c.open()
    play(c, "P111 P127", [
        a_plain_bill_is_set_off,
        a_payment_leaves_other_bills_in,
        the_bank_statement_goes_before_another_computer_sends,
        an_einvoice_is_paid_before_it_was_ever_sent,
        an_added_bank_statement_has_only_the_name,
        a_bank_statement_with_only_the_name_is_added_on_another_computer,
        a_bank_statement_is_added_on_a_computer_that_knows_one_of_its_bills,
        an_added_bank_statement_has_only_the_amount,
        a_bank_statement_is_added_to_an_export_that_is_sent_again,
        a_bank_statement_goes_after_a_failed_sending,
        a_bank_statement_goes_before_a_new_key,
        an_old_export_is_copied_to_another_computer,
        an_old_export_is_copied_a_run_after_a_part_payment,
        an_old_export_lacks_a_payment_on_account,
    ])


def watch_after_one_small_setoff(c: Cooperative) -> None:
    """The same export follows a booking and a payment. Only a firm that says that it has not booked has a refund."""
    c.open()
    booker, payer = firms = c.enrol("A", "B")
    with c.storm(firms=0):
        for firm in firms:
            c.need(firm.watch(firm.export([("A", "B", 1, 10_000), ("B", "A", 2, 3000)])).saved, "nothing was saved")
        c.night()
    left = [("A", "B", 1, 7000)]
    for firm in firms:
        codes = [it["error"]["code"] for it in firm.watch(firm.export(left)).events("problem")]
        c.expect("P135", codes == ["say_what_is_booked", "confirm"], f"`watch` tells {firm.id} of {codes}")
    for firm, booked in (booker, 1), (payer, 0):
        refunds = c.need(firm.send(left, "--booked-through", booked)).value["refunds"]
        c.expect("P115 P135", bool(refunds) != bool(booked), f"with run {booked} booked, the refunds are {refunds}")


scene("watch")(watch_after_one_small_setoff)
scene("settled-twice", minutes=2)(bank_statements_and_copied_exports)
