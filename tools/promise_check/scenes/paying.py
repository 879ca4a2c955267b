"""Firms pay on two computers at once, around the cutoff and during the run, while servers fail and lie."""
import time
from concurrent.futures import ThreadPoolExecutor

from ..cooperative import ALL, Cooperative
from ..ledgers import Ledgers
from . import scene
from .histories import nights


def pay_through_nights(c: Cooperative) -> None:
    c.open(refresh_every_runs=2)
    ledgers = Ledgers(c, ["FA", "FB", "FC", "FD"])
    for name in ledgers.computers:
        ledgers.add_a_computer(name)
    with c.storm(firms=0):
        for _ in nights(c, 2):
            ledgers.trade(9)
            for computers in ledgers.computers.values():
                ledgers.save(c.random.choice(computers))
            threads = ledgers.at_work(acts=5)
            time.sleep(c.random.uniform(0.5, 2.5))
            c.night("P16 P73", seconds=600)
            for thread in threads:
                thread.join()
            for name in ledgers.computers:
                ledgers.fetch(name, c.closed)
        for name, requests in ledgers.requests.items():
            for request in requests[-6:]:
                ledgers.pay(c.random.choice(ledgers.computers[name]), request)
        # A last night, in which the paid bills are offered again.
        ledgers.trade(9)
        for computers in ledgers.computers.values():
            ledgers.save(c.random.choice(computers))
        c.night("P16 P73", seconds=600)
    set_off = {number for runs in ledgers.shown.values() for setoffs in runs.values() for number in setoffs}
    c.need(any(it.is_paid and it.number in set_off for it in ledgers.bills), "no bill was both set off and paid")


@scene("paying", minutes=6)
def two_computers_pay_while_servers_fail(c: Cooperative) -> None:
    pay_through_nights(c)


@scene("paying", minutes=6)
def two_computers_pay_beside_two_liars(c: Cooperative) -> None:
    a, b = c.random.sample(ALL, 2)
    c.needs_liar(a, "--lies", "misleader,false-receipts", "--accomplice", b)
    c.needs_liar(b, "--lies", c.random.choice(["misleader,forger", "misleader,replayer"]), "--accomplice", a)
    pay_through_nights(c)


@scene("paying", minutes=2)
def two_computers_race_for_the_same_bills(c: Cooperative) -> None:
    c.open()
    ledgers = Ledgers(c, ["FA", "FB"])
    ledgers.add_a_computer("FA")
    computers, runs = ledgers.computers["FA"], set()
    with c.storm(firms=0), ThreadPoolExecutor() as pool:
        for _ in range(40):
            for bill in ledgers.bills:
                bill.is_entered = True
            ledgers.trade(2)
            ledgers.save(c.random.choice(computers))
            requests = [ledgers.new_request("FA", c.random) for _ in computers]
            limits = [c.random.choice([c.random.uniform(0.05, 0.5), 240, 240]) for _ in computers]
            answers = [*pool.map(ledgers.pay, computers, requests, limits), *pool.map(ledgers.pay, computers[::-1], requests)]
            runs |= {it.value["payment_run"] for it in answers if it and "payment_run" in it.value}
    c.need(len(runs) >= 10, f"only {len(runs)} payment runs were made")


@scene("paying", minutes=2)
def no_figure_without_five_receipts_and_the_closed_run(c: Cooperative) -> None:
    c.open()
    a, b = c.enrol("A", "B")
    debts = c.owe([("A", "B", 41, 100_000), ("B", "A", 900, 30_000)])
    a.save(debts)
    b.save(debts)
    request = ["pay", "--counterparty", "B", "--number", 41, "--booked-through", 0]
    c.firewall(*(f"tcp dport {c.port(it) + 2} reject with tcp reset" for it in ALL), table="runs")
    c.close()
    c.reachable_by_firms(1, 2, 3, 4)
    c.expect("P88 P138", "pay_cents" not in a(*request, seconds=15).text, "four servers gave a figure")
    c.firewall()
    c.expect("P138", not a(*request, seconds=15), "there is a figure while a closed run has no result")
    c.firewall(table="runs")
    c.expect("P144", a(*request).value.get("pay_cents") == 70_000, "`pay` has not waited for the run")
