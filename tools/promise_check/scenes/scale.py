"""The specification's failures at scale, floods and upgrades, as large as one machine allows."""
import contextlib
import itertools
import json
import os
import resource
import signal
import socket
import threading
import time

from ..cooperative import ALL, read, wait
from . import scene
from .histories import Trade
from .servers import know_the_cutoff, with_cutoff


def equals_its_rehearsal(c, rows):
    fetched = c.simulate("fetch", "--run", c.closed, "--out", "got.csv", "--report", "report.json")
    c.require("P8", fetched, "not every firm can fetch")
    report = json.loads(read("report.json"))
    c.need(c.run("rehearse", "--invoices", "economy.csv", "--out", "rehearsed.csv", "--seed", report["seed"]))
    c.expect(rows, read("got.csv") == read("rehearsed.csv"), "the run differs from its rehearsal")
    return report


def run_at(c, progress):
    """Waits until the run is so far, and gives what a server says of it."""
    runs = []

    def is_so_far():
        runs[:] = [it["run"] for it in c.status().values() if it["run"] and it["run"]["run"] == c.closed]
        runs.sort(key=lambda it: -it["progress"])
        return runs and runs[0]["progress"] >= progress and runs[0]["committee"]

    c.require("P73", wait(is_so_far, 240), f"run {c.closed} does not reach {progress:.0%}: {c.summary()}")
    c.need(runs[0]["progress"] < 1, "the run was too quick")
    return runs[0]


@scene("rush", minutes=4, is_slow=True)
def rush_before_a_cutoff(c):
    """Play it alone. 2,000 firms a core, up to the specification's 30,000, are due in 55 s. More keep coming past the cutoff."""
    firms = min(30_000, 2000 * len(os.sched_getaffinity(0)))
    rate, cutoff = firms / 55, (time.time() + 3600) // 60 * 60
    c.open(edit=with_cutoff(cutoff))
    c.need(know_the_cutoff(c), "there is no cutoff")
    members = round(rate * 72 / 0.9)
    c.need(c.run("generate", "--firms", members, "--invoices", 30 * members, "--absent-firms", 0.1, "--seed", c.options.seed,
                 "--out", "economy.csv"))
    c.need(c.simulate("enrol"))
    c.kill(6, 7)
    ahead = int(cutoff - time.time() - 60)
    c.set_clock(ahead, *ALL)
    cutoff -= ahead
    sent = c.simulate("send", "--rate", rate, "--own-connections", "--history", f"{c.folder}/history.jsonl")
    c.require("P19 P24", sent, f"not every book was saved: {sent.text[-200:]}")

    in_time, late = 0, 0
    for book in map(json.loads, read(f"{c.folder}/history.jsonl").splitlines()):
        began, run = book["start_unix_ms"] / 1000, book["got"]["run"]
        if began + book["latency_ms"] / 1000 < cutoff:
            in_time += 1
            c.expect("P30", run == 1, f"{book} was saved before the cutoff, and is not in its run")
        elif began > cutoff:
            late += 1
            c.expect("P4 P29", run == 2, f"{book} was sent after the cutoff, and is in its run")
    c.record.add("figures", firms=firms, saved_before_the_cutoff=in_time, sent_after_it=late)
    c.need(late, "no firm came after the cutoff")
    c.expect("P19", in_time >= firms, f"only {in_time} of {firms} firms were saved in the minute before the cutoff")
    c.closed = 1
    c.expect("P14 P19", run_at(c, 0.001), "the run does not begin")


@scene("failures-at-scale", minutes=3)
def one_crash_and_a_server_that_keeps_pausing(c):
    c.open()
    c.populate(60, 600)
    c.need(c.simulate("send"))

    def foretell():
        return c.run("--json", "status", "--charter", "charter.toml").value["forecast"]

    c.require("P102", wait(foretell, 60), "there is no forecast")  # Servers first measure their links.
    forecast = foretell()
    c.close()
    victim = run_at(c, 0.3)["committee"][0]
    c.wipe(victim)
    c.start(victim)
    c.published("P18 P73")
    redone = equals_its_rehearsal(c, "P18 P39")["segments_redone"]
    c.expect("P18 P74", redone <= 1, f"one crash cost {redone} intervals")
    peak = max(it["peak_rss_bytes"] for it in c.status().values())
    c.expect("P102", peak <= forecast["memory_bytes"], f"a server took {peak} bytes, and the forecast was {forecast}")

    c.need(c.serves(), "the wiped server did not come back")
    c.close()
    victim, stop = run_at(c, 0.01)["committee"][0], threading.Event()

    def keep_pausing():
        while not stop.wait(0.5):
            c.signal(signal.SIGSTOP, victim)
            time.sleep(2)
            c.signal(signal.SIGCONT, victim)

    pausing = threading.Thread(target=keep_pausing, daemon=True)
    pausing.start()
    c.published("P17 P73")  # The run has thousands of rounds, so it cannot wait 2 s in each.
    stop.set()
    pausing.join()


@scene("floods", minutes=3)
def a_run_while_the_run_ports_are_flooded(c):
    """Eight addresses take more places than there are. They stay silent, hang up, or send rubbish."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    c.open()
    c.populate(20, 200)
    c.need(c.simulate("send"))
    stop, calls = threading.Event(), itertools.count()

    def flood():
        held = []
        while not stop.wait(0.1):
            for server, address in itertools.product(ALL, range(1, 9)):
                for manner in "silent", "silent", c.random.choice(["hangs up", "rubbish"]):
                    with contextlib.suppress(OSError):
                        call = socket.create_connection((c.host(server), c.port(server) + 2), 0.2, (f"127.66.0.{address}", 0))
                        next(calls)
                        if manner == "rubbish":
                            call.send(b"\x16\x03\x01\x3f\xff" + c.random.randbytes(4000))
                        held.append(call) if manner != "hangs up" else call.close()
            del held[:-10_000]

    threading.Thread(target=flood, daemon=True).start()
    time.sleep(12)
    c.close()
    victim = run_at(c, 0.1)["committee"][0]
    c.wipe(victim)
    c.start(victim)
    c.published("P73 P85")
    c.expect("P75 P85", c.serves(), f"a server cannot copy the result through the flood: {c.summary()}")
    stop.set()
    c.record.add("figures", calls=next(calls), peak_bytes=max(it["peak_rss_bytes"] for it in c.status().values()))
    equals_its_rehearsal(c, "P39 P85")


@scene("upgrades", minutes=5)
def upgrade_under_faults(c):
    """While each server is down for its upgrade, another one fails. The version is raised during a run."""
    c.need(os.path.exists(c.options.next_release), "there is no program `next-release`")
    c.open()
    trade = Trade(c, 4)

    def upgrade(*servers):
        for server in servers:
            c.kill(server)
            c.programs[server] = c.options.next_release
            c.play_a_fault(c.random, [c.random.choice([it for it in ALL if it != server])])
            c.start(server)
            c.require("P72", c.serves(), f"after the upgrade of server {server}: {c.summary()}")

    def raise_the_version():
        amended = c.amend(lambda charter: charter.replace("version = 4\n", "version = 5\n", 1))
        c.require("P62 P72", amended, f"the version cannot be raised: {amended.text[-200:]}")

    def lose_two_disks():
        victims = c.random.sample(ALL, 2)
        c.wipe(*victims)
        c.start(*victims)

    with c.storm(faults=0):
        for meanwhile in lambda: upgrade(1, 2, 3), lambda: upgrade(4, 5, 6, 7), raise_the_version, lose_two_disks:
            trade.day()
            c.close()
            meanwhile()
            c.published("P72 P73")
            trade.read_statements()
    c.expect("P72 P75", c.serves(), f"after the upgrade: {c.summary()}")
    trade.end()


@scene("trying-it", minutes=2)
def demo_equals_its_rehearsal(c):
    c.need(c.run("generate", "--firms", 30, "--invoices", 300, "--seed", c.options.seed, "--out", "economy.csv"))
    shown = c.run("demo", "--invoices", "economy.csv", "--out", "got.csv", "--report", "report.json", "--dir", "night")
    c.require("P103", shown, f"`demo` fails: {shown.text[-200:]}")
    seed = json.loads(read("report.json"))["seed"]
    c.need(c.run("rehearse", "--invoices", "economy.csv", "--out", "rehearsed.csv", "--seed", seed))
    c.expect("P103", read("got.csv") == read("rehearsed.csv"), "`demo` differs from `rehearse`")
