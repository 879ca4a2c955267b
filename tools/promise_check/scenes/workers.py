"""Operators with different numbers of machines, whose workers fail."""
import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator

from ..cooperative import ALL, Cooperative, read, wait, write
from . import scene
from .histories import Trade, nights
from .scale import equals_its_rehearsal, run_at

# Any five of these servers use three shards. Server 2 then has a worker to spare, and 1 and 5 have too few.
WORKERS = {1: 1, 2: 3, 3: 2, 4: 2, 5: 0, 6: 2, 7: 2}
# What `status` must say of a worker with each fault.
HEALTH = {"killed": "Silent", "paused": "Silent", "cut off": "Silent", "without its uplink": "CutOff"}


class Worker:
    """A machine with an address of its own, set up as docs/shards.md says."""

    def __init__(self, c: Cooperative, server: int, number: int) -> None:
        self.c = c
        self.server = server
        self.number = number
        self.name = f"worker-{server}-{number}"
        self.host = f"127.0.{server}.{number}"
        self.address = f"{self.host}:7402"
        write(f"{self.name}/server.toml", "threads = 2\n")
        write(f"{self.name}/faults", bytes(256))
        for file in "identity.key", "charter.toml":
            shutil.copy(f"server-{server}/{file}", self.name)
        self.start()

    def start(self) -> None:
        options = self.c.options
        command = [options.gridlock, "server", "work", "--dir", self.name, "--listen", self.address]
        shim = {"LD_PRELOAD": f"{options.out}/shim.so", "FAULTS": f"{self.name}/faults", "SOURCE": self.host}
        with open(f"{self.c.folder}/{self.name}.log", "a") as log:
            self.process = subprocess.Popen(command, env=os.environ | shim, stdout=log, stderr=log)

    def fail(self, fault: str) -> None:
        self.c.record.add("fault", what=fault, worker=self.name)
        if fault == "killed":
            self.process.kill()
            self.process.wait()
        elif fault == "paused":
            self.process.send_signal(signal.SIGSTOP)
        else:
            self.cut_off_from([it for it in ALL if fault == "cut off" or it != self.server])

    def mend(self, fault: str) -> None:
        self.c.record.add("mended", what=fault, worker=self.name)
        if fault == "killed":
            self.start()
        elif fault == "paused":
            self.process.send_signal(signal.SIGCONT)
        else:
            self.cut_off_from([])

    def cut_off_from(self, operators: list[int]) -> None:
        others = [host for it in operators for host in (self.c.host(it), f"127.0.{it}.0/24")]
        ways = [way for other in others for way in ((self.host, other), (other, self.host))]
        self.c.firewall(*(f"ip saddr {source} ip daddr {to} drop" for source, to in ways), table=self.name)

    def health(self) -> str | None:
        servers = self.c.run("--json", "status", "--charter", "charter.toml").value["servers"]
        workers = servers[self.server - 1]["workers"]
        return str(workers[self.number - 1]["health"]) if workers else None

    def expect(self, health: str) -> None:
        is_told = wait(lambda: self.health() == health, 60)
        self.c.expect("P123", is_told, f"{self.name} is {health}, and `status` says {self.health()}")


def open_with_workers(c: Cooperative) -> list[Worker]:
    c.found()
    workers = [Worker(c, server, number + 1) for server in ALL for number in range(WORKERS[server])]
    for server in ALL:
        settings = f"server-{server}/server.toml"
        write(settings, read(settings) + f"workers = {[it.address for it in workers if it.server == server]}\n")
    c.start(*ALL)
    c.need(c.serves(), "the servers did not start")
    expect_ready(workers)
    return workers


def expect_ready(workers: list[Worker]) -> None:
    for worker in workers:
        code = worker.process.poll()
        worker.c.expect("P78", code is None, f"{worker.name} stopped by itself, with the code {code}")
        worker.expect("Ready")


@contextlib.contextmanager
def failing(c: Cooperative, workers: list[Worker]) -> Iterator[None]:
    """Meanwhile one to three workers at a time fail, of any operators."""
    stop = threading.Event()
    draw = random.Random(c.random.random())

    def fail() -> None:
        while not stop.wait(draw.uniform(5, 15)):
            faults = {it: draw.choice(list(HEALTH)) for it in draw.sample(workers, draw.randint(1, 3))}
            for worker, fault in faults.items():
                worker.fail(fault)
            time.sleep(draw.uniform(2, 8))
            for worker, fault in faults.items():
                worker.mend(fault)

    thread = threading.Thread(target=fail, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
    thread.join()


def four_operators_lose_a_worker(c: Cooperative) -> None:
    """No worker comes back during the night, so at least two members must carry on without theirs."""
    workers = open_with_workers(c)
    c.populate(30, 300)
    c.need(c.simulate("send"))
    c.close()
    faults: dict[Worker, str] = {}
    for turn, fault in enumerate(HEALTH, 1):
        whole = set(run_at(c, 0.15 * turn)["committee"]) - {it.server for it in faults}
        victim = next(it for it in workers if it.server in whole)
        victim.fail(fault)
        faults[victim] = fault
        victim.expect(HEALTH[fault])
    c.published("P73 P122", seconds=600)
    redone = equals_its_rehearsal(c, "P39 P121")["segments_redone"]
    strikes = c.status()[1]["run"]["strikes"]
    c.record.add("figures", redone=redone, strikes=strikes)
    c.need(strikes, "no fault ended an attempt")
    c.expect("P74 P122", redone <= len(faults), f"{len(faults)} workers cost {redone} intervals: {strikes}")
    for worker, fault in faults.items():
        worker.mend(fault)
    expect_ready(workers)


def nights_with_failing_workers_and_a_liar(c: Cooperative) -> None:
    """One honest server at a time fails too, and other firms keep sending."""
    c.needs_liar(4, "--lies", "wrong-shares,two-faced")
    workers = open_with_workers(c)
    trade = Trade(c, 4)
    with c.storm(), failing(c, workers):
        for _ in nights(c, 2):
            trade.day()
            c.night("P16 P73 P122", seconds=600)
            trade.read_statements()
    trade.end()
    expect_ready(workers)
    c.need(any("shards=3" in c.log(it) for it in ALL), "no committee had three shards")
    c.need(any(it["run"]["suspects"] for it in c.status().values() if it["run"]), "the liar spoilt no committee")


def workers_carry_long_tables(c: Cooperative) -> None:
    """The tables are long enough for several carriers. One server lies, a worker dies, and then a server's disk."""
    c.needs_liar(4, "--lies", "wrong-shares")
    workers = open_with_workers(c)
    c.populate(200, 4000)
    c.need(c.simulate("send"))
    c.close()
    members = set(run_at(c, 0.1)["committee"])
    next(it for it in workers if it.server in members).fail("killed")
    victim = next(it for it in run_at(c, 0.4)["committee"] if it != 4)
    c.wipe(victim)
    c.start(victim)
    c.published("P16 P18 P122", seconds=900)
    equals_its_rehearsal(c, "P39 P121")
    c.need(any("shards=3" in c.log(it) for it in ALL), "no committee had three shards")


def workers_that_cannot_be_called(c: Cooperative) -> None:
    """Three operators' firewalls let only their own machines call a worker, so every committee has such a one."""
    workers = open_with_workers(c)
    c.populate(30, 300)
    c.need(c.simulate("send"))
    hidden = [it for it in workers if it.server in (2, 3, 4) and it.number == 1]
    c.firewall(*(f"ip saddr != {{ {c.host(it.server)}, 127.0.{it.server}.0/24 }} ip daddr {it.host} tcp dport 7402 drop"
                 for it in hidden))
    c.close()
    is_named = wait(lambda: any(it.health() == "Unreachable" for it in hidden), 60)
    c.expect("P123 P134", is_named, "`status` names no worker that cannot be called")
    c.published("P73 P134")
    equals_its_rehearsal(c, "P39 P121")
    c.record.add("figures", strikes=c.status()[1]["run"]["strikes"])
    c.firewall()
    expect_ready(workers)


scene("workers", minutes=3)(workers_that_cannot_be_called)
for play in four_operators_lose_a_worker, nights_with_failing_workers_and_a_liar, workers_carry_long_tables:
    scene("workers", minutes=7)(play)
