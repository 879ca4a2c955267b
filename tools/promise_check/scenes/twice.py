"""Tries to have a debt settled twice, by firms that follow the guide and say nothing false."""
import os
import shutil
import sys

from ..cooperative import Cooperative
from ..pairs import CUTOFF, NIGHT, Pair, Story, day, play
from . import scene
from .terms import ROOT

# Bills that are paid, credited or withdrawn. The creditor has not heard of that.


def a_plain_bill_is_set_off(p: Pair) -> Story:
    """Or the other stories could pass by setting off nothing."""
    p.creditor_offers("41=1000 42=5")
    p.debtor.export("41=1000")
    p.debtor.receive("42=5")
    p.debtor.saves("watch --once @")
    yield NIGHT
    p.c.expect("P46", p.euros_set_off() == 1005, "an exported bill and an e-invoice were not both set off")
    return 1005


def an_export_is_sent_again_after_an_added_credit_note(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000")
    p.debtor.saves("send @/open.csv")
    p.debtor.receive("C1=1000", 381, "41")
    p.debtor.saves("send --add @/C1.xml")
    p.debtor("watch --once @/open.csv")
    yield NIGHT
    return 0


def an_addition_follows_an_added_correction(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000")
    p.debtor.saves("send @/open.csv")
    p.debtor.receive("K1=100", 384, "41")
    p.debtor.saves("send --add @/K1.xml")
    p.debtor.export("43=5", "more.csv", claim=0)
    p.debtor.saves("send --add @/more.csv")
    yield NIGHT
    return 0


def a_credit_note_is_filed_away_beside_an_untouched_export(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000")
    p.debtor.receive("C1=1000", 381, "41")
    p.debtor.saves("send @")
    p.debtor.discard("C1.xml")
    p.debtor("send @")
    yield NIGHT
    return 0


def a_failed_sending_of_einvoices_is_finished_after_another_computers(p: Pair) -> Story:
    p.creditor_offers("41=1000 42=5")
    p.debtor.receive("42=5")
    p.debtor.saves("send @")
    p.debtor.receive("41=1000")
    p.debtor.fails("send @")
    laptop = p.debtor.other_computer()
    laptop(f"withdraw {p.bill(41)}")
    laptop.discard("41.xml")
    laptop.saves("send @")
    p.debtor(f"withdraw {p.bill(42)}")
    yield NIGHT
    return 0


def a_failed_export_is_finished_after_another_computers(p: Pair) -> Story:
    p.creditor_offers("41=1000 42=5")
    p.debtor.export("41=1000 42=5")
    p.debtor.fails("send @")
    laptop = p.debtor.other_computer()
    laptop.export("42=5")
    laptop.saves("send @")
    p.debtor.saves(f"withdraw {p.bill(42)}")
    yield NIGHT
    return 0


def a_failed_export_is_finished_after_another_computers_einvoices(p: Pair) -> Story:
    p.creditor_offers("41=1000 42=5")
    p.debtor.export("41=1000 42=5")
    p.debtor.fails("send @")
    laptop = p.debtor.other_computer()
    laptop.discard("open.csv")
    laptop.receive("42=5")
    laptop.saves("send @")
    p.debtor("send")
    yield NIGHT
    return 5


def a_paid_einvoice_is_issued_anew_and_names_the_old_one(p: Pair) -> Story:
    for desk in p.both:
        desk.receive("41=1000")
        desk.saves("watch --once @")
    p.debtor.saves(f"withdraw {p.bill(41)}")
    p.debtor.discard("41.xml")
    p.debtor.saves("watch --once @")
    for desk in p.both:
        desk.receive("42=1000", 380, "41")
        desk.saves("watch --once @")
    yield NIGHT
    return 0


def a_paid_einvoice_is_credited_and_issued_anew(p: Pair) -> Story:
    for desk in p.both:
        desk.receive("41=1000")
        desk.saves("watch --once @")
    p.debtor.saves(f"withdraw {p.bill(41)}")
    p.debtor.discard("41.xml")
    for desk in p.both:
        desk.receive("C1=1000", 381, "41")
        desk.receive("42=1000")
        desk.saves("watch --once @")
    yield NIGHT
    return 0


def a_withdrawn_einvoice_is_paid_and_credited_before_its_file_goes(p: Pair) -> Story:
    for desk in p.both:
        desk.receive("41=1000")
        desk.saves("watch --once @")
    p.debtor.saves(f"withdraw {p.bill(41)}")
    for desk in p.both:
        desk.receive("C1=1000", 381, "41")
        desk.receive("42=1000")
        desk.saves("watch --once @")
    p.debtor.discard("41.xml")
    p.debtor.saves("watch --once @")
    yield NIGHT
    return 0


def the_export_is_away_while_an_einvoice_is_partly_paid(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.receive("41=1000")
    p.debtor.export("41=400")
    p.debtor.saves("watch --once @")
    p.debtor.discard("open.csv")
    p.debtor("watch --once @")
    yield NIGHT
    return 400


def yesterdays_export_stays_in_the_watched_folder(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000 42=5", "monday.csv", hours_old=24)
    p.debtor.saves("watch --once @")
    p.debtor.export("42=5", "tuesday.csv")
    p.debtor("watch --once @")
    yield NIGHT
    return 0


def an_export_of_a_minute_ago_stays_in_the_watched_folder(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000 42=5", "first.csv")
    p.debtor.export("42=5", "second.csv")
    p.debtor("watch --once @")
    yield NIGHT
    return 0


def a_later_file_repeats_a_bill_and_not_its_payment_on_account(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000 P1=-1000", "all.csv", hours_old=1)
    p.debtor.export("41=1000", "invoices.csv")
    p.debtor("send @")
    yield NIGHT
    return 0


def an_older_export_is_sent_from_another_computer(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000 42=5", "monday.csv")
    p.debtor.saves("send @/monday.csv")
    p.debtor.export("42=5", "tuesday.csv")
    p.debtor.saves("send @/tuesday.csv")
    laptop = p.debtor.other_computer()
    for command in "send", "send --add", "watch --once":
        laptop(f"{command} @/monday.csv")
    yield NIGHT
    return 0


def an_export_is_sent_again_after_einvoices_that_lack_its_bill(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000 42=5")
    p.debtor.saves("send @/open.csv")
    p.debtor.receive("42=5")
    p.debtor.saves("send @/42.xml @/900.xml")
    p.debtor("send @/open.csv")
    yield NIGHT
    return 0


def a_bill_is_withdrawn_before_its_export_is_sent(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("42=5")
    p.debtor.saves("watch --once @")
    p.debtor.export("41=1000 42=5")
    p.debtor(f"withdraw {p.bill(41)}")
    p.debtor.saves("watch --once @")
    yield NIGHT
    return 0


def a_bill_is_withdrawn_first_thing_under_a_new_key(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000")
    p.debtor.saves("send @")
    desk = p.debtor.with_a_new_key(keeps_the_folder=True)
    desk("recover")
    desk(f"withdraw {p.bill(41)}")
    yield NIGHT
    return 0


def a_failed_withdrawal_meets_a_new_key(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000")
    p.debtor.saves("send @")
    p.debtor.fails(f"withdraw {p.bill(41)}")
    desk = p.debtor.with_a_new_key(keeps_the_folder=True)
    desk("recover")
    desk.export("41=1000")
    desk.saves("send @")
    yield NIGHT
    return 0


def marks_outlast_a_new_key_in_a_new_folder(p: Pair) -> Story:
    p.creditor_offers("41=1000 42=100 43=10 44=1")
    p.debtor.receive("41=1000 42=100 43=10 44=1")
    p.debtor.saves("send @")
    p.debtor.saves(f"withdraw {p.bill(41)}")
    p.debtor.saves(f"pay-day {p.bill(42)} {day(2)}")
    p.debtor.receive("C1=10", 381, "43")
    p.debtor.discard("44.xml")
    p.debtor.saves("send @")
    desk = p.debtor.with_a_new_key(keeps_the_folder=False)
    desk.discard("C1.xml")
    desk.receive("44=1")
    desk.saves("send @")
    yield NIGHT
    return 0


def a_failed_undo_in_a_backup_meets_a_later_withdrawal(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000")
    p.debtor.saves("send @")
    p.debtor.saves(f"withdraw {p.bill(41)}")
    p.debtor.fails(f"withdraw --undo {p.bill(41)}")
    folder = p.debtor.firm.folder
    shutil.copytree(folder, f"{folder}-backup")
    p.debtor.saves(f"withdraw {p.bill(41)}")
    shutil.rmtree(folder)
    os.rename(f"{folder}-backup", folder)
    p.debtor.export("41=1000")
    p.debtor.saves("send @")
    yield NIGHT
    return 0


# Debts that have had a setoff and come back. Both firms do the same, and neither has booked it.


def set_off_300(p: Pair, as_einvoice: bool = False) -> None:
    for desk in p.both:
        if as_einvoice:
            desk.receive("41=300")
        else:
            desk.export("41=300")
        desk.saves("send @")


def a_bill_is_merged_after_its_setoff(p: Pair) -> Story:
    set_off_300(p)
    yield NIGHT
    for desk in p.both:
        desk.export("50=1000")
        desk.saves("watch --once @")
    yield NIGHT
    return 1000


def a_bill_is_renumbered_on_another_computer_during_its_run(p: Pair) -> Story:
    set_off_300(p)
    yield CUTOFF
    for desk in p.both:
        desk.saves("send")
        desk.export("42=300")
        desk.other_computer().saves("send @")
    yield NIGHT
    yield NIGHT
    return 300


def a_bill_leaves_and_comes_back_during_its_run(p: Pair) -> Story:
    set_off_300(p)
    yield CUTOFF
    for desk in p.both:
        for bills in "7=0", "41=300", "41=100 42=200":
            desk.export(bills)
            desk.saves("send @")
    yield NIGHT
    yield NIGHT
    return 300


def an_einvoice_is_replaced_during_its_run_and_the_key_after_it(p: Pair) -> Story:
    set_off_300(p, as_einvoice=True)
    yield CUTOFF
    for desk in p.both:
        desk.receive("42=300", 380, "41")
        desk.saves("watch --once @")
    yield NIGHT
    for desk in p.both:
        desk.discard("41.xml")
        desk.with_a_new_key(keeps_the_folder=True).saves("send @")
    yield NIGHT
    return 300


def an_einvoice_is_added_to_the_ledger_under_another_number(p: Pair) -> Story:
    set_off_300(p, as_einvoice=True)
    yield NIGHT
    for desk in p.both:
        desk.discard("41.xml")
        desk.saves("send @")
        desk.export("RE-41=300", claim=0)
        desk.saves("send --add @/open.csv --booked-through 0")
    yield NIGHT
    return 300


def the_export_is_away_after_a_bill_was_reissued(p: Pair) -> Story:
    set_off_300(p)
    yield NIGHT
    for desk in p.both:
        desk.export("42=300")
        desk.receive("42=300")
        desk.saves("watch --once @")
        desk.discard("open.csv")
        desk("watch --once @")
    yield NIGHT
    return 300


def yesterdays_export_has_the_old_number(p: Pair) -> Story:
    for desk in p.both:
        desk.export("41=300", "monday.csv", hours_old=24)
        desk.saves("watch --once @")
    yield NIGHT
    for desk in p.both:
        desk.export("42=300", "tuesday.csv")
        desk("watch --once @")
    yield NIGHT
    return 300


def a_reissue_comes_after_a_new_key(p: Pair) -> Story:
    set_off_300(p)
    yield NIGHT
    for desk in p.both:
        heir = desk.with_a_new_key(keeps_the_folder=False)
        heir("recover")
        heir.export("42=300")
        heir.saves("watch --once @")
    yield NIGHT
    return 300


def an_einvoice_is_reopened_after_its_setoff(p: Pair) -> Story:
    set_off_300(p, as_einvoice=True)
    yield NIGHT
    for desk in p.both:
        desk.discard("41.xml")
        desk.saves("send @")
        desk.receive("41=300")
        laptop = desk.other_computer()
        laptop.saves("withdraw --undo --all")
        laptop.saves("send @")
    yield NIGHT
    return 300


def python_sends_a_reissue_after_the_command_line(p: Pair) -> Story:
    sys.path.insert(0, f"{ROOT}/bin/gridlock-firm/python")
    import gridlock
    gridlock._program = lambda: os.path.join(os.path.dirname(p.c.options.gridlock), "gridlock-firm")  # There is no wheel.
    set_off_300(p, as_einvoice=True)
    yield NIGHT
    for desk, other, sides in (
        (p.debtor, p.creditor_id, ["payable", "receivable"]),
        (p.creditor, p.debtor_id, ["receivable", "payable"]),
    ):
        rows = [("42", 300_00), ("900", 50_000_00)]
        gridlock.Firm(desk.firm.folder).send(
            [dict(side=side, counterparty=other, number=number, amount_cents=cents)
             for side, (number, cents) in zip(sides, rows, strict=True)], booked_through=0)
    yield NIGHT
    return 300


# Folders that begin with the program of f74d5809.


def a_stale_export_follows_the_upgrade(p: Pair) -> Story:
    set_off_300(p)
    yield NIGHT
    for desk in p.both:
        desk.upgrade()
        desk.export("41=300")
        desk.saves("watch --once @")
    yield NIGHT
    return 300


def a_reissue_was_held_back_before_the_upgrade(p: Pair) -> Story:
    set_off_300(p)
    yield NIGHT
    for desk in p.both:
        desk.export("42=300", claim=49_700)
        desk.saves("watch --once @")
        desk.upgrade()
        desk.export("42=300", claim=49_700)
        desk.saves("watch --once @")
    yield NIGHT
    return 300


def a_reissue_follows_an_addition_before_the_upgrade(p: Pair) -> Story:
    set_off_300(p)
    yield NIGHT
    for desk in p.both:
        desk.export("43=5", "more.csv", claim=0)
        desk.saves("send --add @/more.csv")
        desk.discard("more.csv")
        desk.upgrade()
        desk.export("42=300 43=5")
        desk.saves("watch --once @")
    yield NIGHT
    return 305


def the_upgrade_comes_during_a_run(p: Pair) -> Story:
    set_off_300(p)
    yield CUTOFF
    for desk in p.both:
        desk.export("42=300")
        desk.saves("send @")
        desk.upgrade()
        desk.export("42=300")
        desk.saves("send @")
    yield NIGHT
    yield NIGHT
    return 300


def a_credit_note_was_filed_away_before_the_upgrade(p: Pair) -> Story:
    set_off_300(p, as_einvoice=True)
    yield NIGHT
    for desk in p.both:
        desk.receive("C1=300", 381, "41")
        desk.saves("send @")
        desk.discard("41.xml C1.xml")
        desk.saves("send @")
        desk.upgrade()
        desk.receive("42=300")
        desk.saves("send @")
    yield NIGHT
    return 300


def marks_outlast_the_upgrade(p: Pair) -> Story:
    p.creditor_offers("41=1000 42=100 43=10")
    p.debtor.export("41=1000 42=100 43=10")
    p.debtor.saves("send @")
    p.debtor.saves(f"withdraw {p.bill(41)}")
    p.debtor.saves(f"pay-day {p.bill(42)} {day()}")
    p.debtor.fails(f"withdraw {p.bill(43)}")
    p.debtor.upgrade()
    p.debtor.export("41=1000 42=100 43=10")
    p.debtor.saves("send @")
    yield NIGHT
    return 0


def an_older_export_of_the_same_day_follows_the_upgrade(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    p.debtor.export("41=1000 42=5", "morning.csv")
    p.debtor.saves("send @/morning.csv")
    p.debtor.export("42=5", "noon.csv")
    p.debtor.saves("send @/noon.csv")
    p.debtor.upgrade()
    p.debtor("send @/morning.csv")
    yield NIGHT
    return 0


def after_a_setoff_under_the_new_program(p: Pair, as_einvoice: bool, reissues: bool) -> Story:
    laptops = [desk.other_computer() for desk in p.both]
    set_off_300(p, as_einvoice)
    for laptop in laptops:
        laptop.saves("send @")
    yield NIGHT
    for desk in p.both:
        if not as_einvoice:
            desk.export("42=300" if reissues else "41=300")
        desk("send @ --booked-through 0").saved or desk("recover") and desk("send @ --booked-through 0")
    yield NIGHT
    return 300


def the_old_program_sends_an_export_after_the_new(p: Pair) -> Story:
    return after_a_setoff_under_the_new_program(p, as_einvoice=False, reissues=False)


def the_old_program_sends_a_reissue_after_the_new(p: Pair) -> Story:
    return after_a_setoff_under_the_new_program(p, as_einvoice=False, reissues=True)


def the_old_program_sends_einvoices_after_the_new(p: Pair) -> Story:
    return after_a_setoff_under_the_new_program(p, as_einvoice=True, reissues=False)


def the_old_program_sends_between_two_of_the_new(p: Pair) -> Story:
    p.creditor_offers("41=1000")
    laptop = p.debtor.other_computer()
    laptop.export("41=1000")
    laptop.saves("send @")
    laptop.saves(f"withdraw {p.bill(41)}")
    p.debtor("recover")
    p.debtor.saves("send @")
    laptop.export("41=1000")
    laptop.saves("send @")
    yield NIGHT
    return 0


def paid_bills_that_try_to_come_back(c: Cooperative) -> None:
    c.open()
    play(c, "P48 P111", [
        a_plain_bill_is_set_off,
        an_export_is_sent_again_after_an_added_credit_note,
        an_addition_follows_an_added_correction,
        a_credit_note_is_filed_away_beside_an_untouched_export,
        a_failed_sending_of_einvoices_is_finished_after_another_computers,
        a_failed_export_is_finished_after_another_computers,
        a_failed_export_is_finished_after_another_computers_einvoices,
        a_paid_einvoice_is_issued_anew_and_names_the_old_one,
        a_paid_einvoice_is_credited_and_issued_anew,
        a_withdrawn_einvoice_is_paid_and_credited_before_its_file_goes,
        the_export_is_away_while_an_einvoice_is_partly_paid,
        yesterdays_export_stays_in_the_watched_folder,
        an_export_of_a_minute_ago_stays_in_the_watched_folder,
        a_later_file_repeats_a_bill_and_not_its_payment_on_account,
        an_older_export_is_sent_from_another_computer,
        an_export_is_sent_again_after_einvoices_that_lack_its_bill,
        a_bill_is_withdrawn_before_its_export_is_sent,
        a_bill_is_withdrawn_first_thing_under_a_new_key,
        a_failed_withdrawal_meets_a_new_key,
        marks_outlast_a_new_key_in_a_new_folder,
        a_failed_undo_in_a_backup_meets_a_later_withdrawal,
    ])


def setoffs_that_try_to_repeat(c: Cooperative) -> None:
    c.open()
    play(c, "P43 P112", [
        a_plain_bill_is_set_off,
        a_bill_is_merged_after_its_setoff,
        a_bill_is_renumbered_on_another_computer_during_its_run,
        a_bill_leaves_and_comes_back_during_its_run,
        an_einvoice_is_replaced_during_its_run_and_the_key_after_it,
        an_einvoice_is_added_to_the_ledger_under_another_number,
        the_export_is_away_after_a_bill_was_reissued,
        yesterdays_export_has_the_old_number,
        a_reissue_comes_after_a_new_key,
        an_einvoice_is_reopened_after_its_setoff,
        python_sends_a_reissue_after_the_command_line,
    ])


def folders_of_the_last_release(c: Cooperative) -> None:
    c.need(os.path.exists(c.options.last_release), "there is no program `last-release`")
    c.open(program=c.options.last_release)
    play(c, "P113", [
        a_stale_export_follows_the_upgrade,
        a_reissue_was_held_back_before_the_upgrade,
        a_reissue_follows_an_addition_before_the_upgrade,
        the_upgrade_comes_during_a_run,
        a_credit_note_was_filed_away_before_the_upgrade,
        marks_outlast_the_upgrade,
        an_older_export_of_the_same_day_follows_the_upgrade,
        the_old_program_sends_an_export_after_the_new,
        the_old_program_sends_a_reissue_after_the_new,
        the_old_program_sends_einvoices_after_the_new,
        the_old_program_sends_between_two_of_the_new,
    ], c.options.last_release)


for stories in paid_bills_that_try_to_come_back, setoffs_that_try_to_repeat, folders_of_the_last_release:
    scene("settled-twice", minutes=3)(stories)
