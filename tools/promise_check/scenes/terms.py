"""Who may do what, and from which run or day on it holds."""
import datetime
import os
import re
import shutil
import struct
import sys
import time

from ..cooperative import ALL, Firm, read, wait, write
from . import scene
from .clearing import check_the_first_audit
from .privacy import monitor, open_with_monitors
from .servers import know_the_cutoff, save_a_circle

ROOT = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../..")


@scene("terms", minutes=3)
def too_few_signers_and_changes_behind_a_closed_run(c):
    """Run 1 closes while no committee can connect. All that operators then change must hold only from run 2."""
    open_with_monitors(c, is_audited=True)
    a, b = save_a_circle(c)
    suspended, ended = c.enrol("S", "E")
    debts = c.owe([("S", "E", 5, 900), ("E", "S", 6, 900)])
    for firm in suspended, ended:
        firm.save(debts)
    shutil.copytree("B", "unaware")
    late = Firm(c, "L")
    reasoning = write("reasoning.toml", read("charter.toml").replace("gives_reasons = false", "gives_reasons = true"))
    for signers in [1, 2], [1, 2, 2]:
        c.operators("enrol", "--id", "L", "--firm-key", late.key, signers=signers, tries=1)
        c.expect("P57", not late("send", late.export([("L", "A", 1, 1)])), f"the operators {signers} enrolled a firm")
    for signers in [1, 2, 3, 4], [1, 2, 3, 4, 4]:
        for command in ["close", "--run", 1], ["refresh"], ["amend", "--to", reasoning]:
            c.operators(*command, signers=signers, tries=1)
        is_unchanged = all(it["open_run"] == 1 and not it["is_refresh_due"] for it in c.status().values())
        c.expect("P34 P62 P67", is_unchanged and not a("status").value["modes"]["gives_reasons"], f"{signers} passed for five")

    def audit(key, run):
        return c.run("--json", "charter", "audit", "--charter", "charter.toml", "--key", key, "--run", run, seconds=40)

    c.firewall(*(f"tcp dport {c.port(it) + 2} reject with tcp reset" for it in ALL))
    c.close()
    c.operators("close", "--run", 1, tries=1)
    c.expect("P34", all(it["open_run"] <= 2 for it in c.status().values()), "one request closed two runs")
    c.need(c.operators("suspend", "--id", "S"))
    c.need(c.operators("replace-key", "--id", "E", "--firm-key", ended.key, "--max-slots", 0))
    key = re.search("[0-9a-f]{64}", c.need(c.run("charter", "auditor-key", "--out", "second.key")).text)[0]
    c.need(c.amend(lambda it: re.sub("(?m)^auditor = .*", f'auditor = "{key}"', it).replace("reasons = false", "reasons = true")))
    for firm in a, b:
        c.need(firm("choose", "--tell-partners", "yes"))
    c.expect("P8 P9", not a("statement", "--run", 1, seconds=30), "a statement is shown before any committee has sat")
    c.firewall()
    c.published(seconds=400, servers=7)
    c.expect("P60 P62 P105", suspended.set_off(1, 5) == ended.set_off(1, 5) == 900, "a suspension or a cut changed a closed run")
    reasons = {it.get("reason") for it in a.statement(1)["invoices"]}
    c.expect("P41 P62", reasons == {None}, f"a run that closed without reasons gives {reasons}")
    c.expect("P40 P107", audit("second.key", 1).value.get("total_cents") == 15800, "a new auditor is not told a kept run's total")
    for key in "auditor.key", "server-1/identity.key", "A/firm.key":
        c.expect("P40 P107", not audit(key, 1), f"{key} passes for the auditor's")

    c.need(c.serves(), "the servers do not serve")
    c.expect("P108", monitor(c, 1, "/health")[0] == 200, "a server that serves is not healthy")
    metrics = monitor(c, 1, "/metrics")[1]
    for name in set(re.findall(r"gridlock_\w+", read(f"{ROOT}/packaging/prometheus/alerts.yml"))):
        c.expect("P102", re.sub("_total$|_bucket$", "", name) in metrics, f"an alert goes by {name}, which no server gives")
    for server in ALL:
        c.reachable_by_firms(server)
        shutil.rmtree("B")
        shutil.copytree("unaware", "B")
        shown = b("statement", "--run", 1, seconds=60).value
        c.expect("P42", shown.get("payables", {}).get("setoff_cents") == 7000, f"server {server} alone gives no statement")
    c.firewall()
    c.night()
    suspended.statement(2)
    c.expect("P105", not ended("statement", "--run", 2), "a book whose quota was cut to nothing is in the next run")
    c.kill(5, 6, 7)
    c.expect("P79 P108", wait(lambda: monitor(c, 1, "/health")[0] == 503, 60), "a paused server is said to be healthy")


@scene("terms", minutes=4)
def last_days_over_summer_time_and_a_month_end(c):
    """All clocks jump from cutoff to cutoff. That is at 02:30, which 28 March 2027 lacks, and at 18:00 on the 31st."""
    schedule = ('time_zone = "CET-1CEST,M3.5.0,M10.5.0/3"\nnightly = { cutoff = "02:30", mode = "fixed" }\n'
                'month_end = { cutoff = "18:00", mode = "until-optimal" }')

    def go_to(moment):
        offset = int(datetime.datetime.fromisoformat(f"2027-{moment}+00:00").timestamp() - time.time())
        c.set_clock(offset, *ALL)
        c.firms_clock = offset
        with open("clock", "r+b") as file:
            file.write(struct.pack("q", offset))

    write("clock", bytes(256))
    c.found(edit=lambda it: re.sub("(?m)^time_zone = .*", schedule, it))
    go_to("03-26T12:00")
    os.environ.update(LD_PRELOAD=f"{c.options.out}/shim.so", FAULTS=os.path.abspath("clock"))
    c.start(*ALL)
    c.need(c.serves() and know_the_cutoff(c), "there is no cutoff")
    # Each debtor's last day. Only in the last run does a debt of H to K close a circle through each of them.
    last_days = {"STANDS": "03-29", "DUE": "03-28", "PAYS": "03-30", "STAYS": "12-31"}
    hub, partner, *debtors = c.enrol("H", "K", *last_days)
    standing = [debt for it in last_days for debt in ((it, "H", 1, 1000, "2027-03-30" if it == "DUE" else ""), ("K", it, 2, 1000))]
    c.need(debtors[0]("choose", "--book-stands-days", 3) and debtors[1]("choose", "--drop-out-days", 2), "nothing is chosen")
    c.need(debtors[2]("choose", "--drop-out-days", "off"))
    for firm in debtors:
        firm.save(standing)
    c.need(debtors[2]("pay-day", "--counterparty", "H", "--number", 1, "2027-03-31"))
    c.firms, nights = [], [("03-27T01:30", "03-27"), ("03-28T01:30", "03-28"), ("03-29T00:30", "03-29"), ("03-30T00:30", "03-30"),
                           ("03-31T16:00", "03-31"), ("04-01T00:30", "04-01")]
    c.need(c.amend(lambda it: it.replace("reasons = false", "reasons = true")))
    for firm in hub, partner:
        firm.save(standing)
    for run, (cutoff, day) in enumerate(nights, 1):
        shown = hub.insist("status").value["cooperative"]["next_cutoff"]
        c.expect("P14 P101", shown == f"2027-{cutoff}:00Z", f"the cutoff of {day} is said to be {shown}")
        victims = c.random.sample(ALL, 2)
        c.kill(*victims)
        go_to(cutoff)
        c.closed = run
        c.published("P14 P73")
        c.start(*victims)
        c.need(c.serves(), "the servers did not come back")
        c.expect("P31", all(it["open_run"] == run + 1 for it in c.status().values()), f"the cutoff of {day} closed several runs")
        for firm in debtors:
            statement = firm.statement(run)
            c.expect("P32", statement["date"] == f"2027-{day}", f"the run of {day} is dated {statement['date']}")
            [reason] = [it.get("reason") for it in statement["invoices"] if it["number"] == "1"]
            c.expect("P41 P47", (reason == "dropped_out") == (day > last_days[firm.id]), f"on {day}, {firm.id} is told {reason}")
    closing = c.owe([("H", "K", 3, 4000)])
    for firm in hub, partner:
        firm.save(standing + closing, "--booked-through", 0)
    c.night()
    cleared = [it.id for it in debtors if it.set_off(c.closed, 1)]
    c.expect("P47", cleared == ["STAYS"], f"after three of their last days, the invoices of {cleared} were set off")


@scene("terms", minutes=3)
def a_night_until_balanced(c):
    c.open(is_audited=True)
    with c.storm(firms=0):
        c.populate(30, 300)
        c.need(c.simulate("send"))
        c.need(c.operators("close", "--run", 1, "--until-balanced"))
        c.closed = 1
        c.published(seconds=400)
    check_the_first_audit(c)


@scene("terms")
def proposals_lapse_after_seven_runs(c):
    c.open()
    firms = [Firm(c, name) for name in ("EARLY", "LATE")]
    for firm in firms:
        c.need(c.operators("enrol", "--id", firm.id, "--firm-key", firm.key, "--out", f"{firm.id}.json", signers=[1, 2]))
    edited = write("edited.toml", read("charter.toml").replace("gives_reasons = false", "gives_reasons = true"))
    c.need(c.operators("amend", "--to", edited, "--out", "amendment.json", signers=[1, 2, 3, 4]))
    code = c.need(c.run("--json", "charter", "sign", "amendment.json", "--charter", "charter.toml")).value["code"]
    for firm, closed in zip(firms, (6, 7)):
        while c.closed < closed:
            c.close()
        c.need(wait(lambda: all(it["open_run"] == closed + 1 for it in c.status().values()), 60), "the runs have not closed")
        c.operators("sign", f"{firm.id}.json", "--id", firm.id, "--firm-key", firm.key, signers=[3], tries=1)
        count = max(it["firms"] for it in c.status().values())
        c.expect("P106", count == 1, f"after {closed} runs and one more signature, {count} firms are enrolled")
    c.operators("sign", "amendment.json", "--shown", code, signers=[5], tries=1)
    c.expect("P106", not firms[0]("status").value["modes"]["gives_reasons"], "an amendment is enacted after seven runs")


@scene("watch")
def a_python_loop_that_ends_at_a_setoff(c):
    sys.path.insert(0, f"{ROOT}/bin/gridlock-firm/python")
    import gridlock
    gridlock._program = lambda: os.path.join(os.path.dirname(c.options.gridlock), "gridlock-firm")  # There is no wheel.
    c.open()
    a, _ = save_a_circle(c)
    c.night()
    firm = gridlock.Firm(a.folder)
    told = [next((it["run"] for it in firm.watch(once=True) if it["event"] == "setoff"), None) for _ in range(2)]
    told += [[it["run"] for it in firm.watch(once=True) if it["event"] == "setoff"] for _ in range(2)]
    c.expect("P50 P109", told == [1, 1, [1], []], f"two loops that end at a setoff, and two that go on, are told of {told}")
