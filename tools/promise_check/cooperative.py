"""Seven servers as processes, the commands of firms and operators, and the record of all that happens to them."""
import contextlib
import itertools
import json
import mmap
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import threading
import time

from .judge import Ended

ALL = list(range(1, 8))
# As in shim.c.
WRITE, SYNC, RENAME, THREAD, LIST = 1, 2, 4, 256, 512
NOTHING, FAIL, KILL, STALL = range(4)
# How long anything may take that is promised to happen. It is long, since the check is not about speed.
PATIENCE_S = 240


class NotSetUp(Exception):
    """The scene could not be set, which shows nothing either way."""


class Record:
    def __init__(self, path):
        self.file, self.lock, self.began = open(path, "w"), threading.Lock(), time.monotonic()

    def add(self, kind, **fields):
        with self.lock:
            print(json.dumps({"at": round(time.monotonic() - self.began, 2), "kind": kind, **fields}),
                  file=self.file, flush=True)


def read(path):
    with open(path, errors="replace") as file:
        return file.read()


def write(path, contents):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "wb" if isinstance(contents, bytes) else "w") as file:
        file.write(contents)
    return path


def with_limits(charter, limits):
    for name, value in limits.items():
        charter = re.sub(rf"(?m)^{name} = .*", f"{name} = {value}", charter)
    return charter


def wait(test, seconds):
    until = time.monotonic() + seconds
    while not test():
        if time.monotonic() > until:
            return False
        time.sleep(0.4)
    return True


class Answer:
    """What a command gave back. `exit` is None if it had to be killed."""

    def __init__(self, code, stdout, stderr):
        self.exit, self.text, self.stderr, self.values = code, stdout + stderr, stderr, []
        rest = stdout.strip()
        with contextlib.suppress(ValueError):
            while rest:
                value, end = json.JSONDecoder().raw_decode(rest)
                self.values.append(value)
                rest = rest[end:].strip()
        objects = [it for it in self.values if isinstance(it, dict)]
        self.value = objects[-1] if objects else {}
        self.saved = next((it for it in objects if isinstance(it.get("saved"), dict)), None)
        self.is_unreachable = "servers_unreachable" in stdout

    def __bool__(self):
        return self.exit == 0

    def events(self, kind):
        return [it for it in self.values if it.get("event") == kind]


class Firm:
    """One folder of a firm, used through the command line."""

    def __init__(self, cooperative, name, folder=None, key=None, program=None):
        self.program = program  # Unless it is the one that is checked.
        self.cooperative, self.id, self.folder = cooperative, name, folder or name
        made = self("init", "--charter", "charter.toml", "--id", name, *(["--key", key] if key else []))
        self.key = cooperative.need(made).value["key"]

    def __call__(self, *arguments, seconds=PATIENCE_S, prefix=()):
        arguments = list(map(str, arguments))
        sent = {it: read(it)[:20_000] for it in arguments if it.endswith(".csv") and os.path.isfile(it)}
        answer = self.cooperative.run("--json", "firm", "--dir", self.folder, *arguments, seconds=seconds, prefix=prefix,
                                      program=self.program)
        kind = "earlier_firm" if self.program else "firm"
        self.cooperative.record.add(kind, firm=self.id, folder=self.folder, arguments=arguments, sent=sent,
                                    exit=answer.exit, got=answer.values, stderr=answer.stderr[-1500:])
        return answer

    def insist(self, *arguments):
        """Tries again while too few servers answer, as the guide says."""
        until = time.monotonic() + PATIENCE_S
        while (answer := self(*arguments)).is_unreachable and time.monotonic() < until:
            time.sleep(1)
        return answer

    def export(self, debts):
        """Writes the firm's side of these debts, each of which is debtor, creditor, number, cents and perhaps a due day."""
        rows = ["side,counterparty,number,amount,due"]
        for debtor, creditor, number, cents, *due in debts:
            if self.id in (debtor, creditor):
                side = f"payable,{creditor}" if debtor == self.id else f"receivable,{debtor}"
                rows.append(f"{side},{number},{cents // 100}.{cents % 100:02},{''.join(due)}")
        path = write(f"{self.folder}.csv", "\n".join(rows) + "\n")
        if offset := self.cooperative.firms_clock:
            os.utime(path, (time.time() + offset,) * 2)
        return path

    def send(self, debts, *flags):
        return self.insist("send", self.export(debts), *flags)

    def save(self, debts, *flags, rows="P24"):
        answer = self.send(debts, *flags)
        self.cooperative.require(rows, answer.saved, f"the book of {self.id} was not saved: {answer.text[-250:]}")
        return answer.saved["saved"]

    def watch(self, *arguments):
        return self.insist("watch", "--once", *arguments)

    def statement(self, run):
        for _ in range(10):
            if answer := self.insist("statement", "--run", run):
                return answer.value
            time.sleep(2)
        self.cooperative.require("P8 P42", False, f"{self.id} gets no statement of run {run}: {answer.text[-250:]}")

    def set_off(self, run, number):
        return sum(it["setoff_cents"] for it in self.statement(run)["invoices"] if it["number"] == str(number))


class Cooperative:
    def __init__(self, options, record, folder):
        self.options, self.record, self.folder = options, record, folder
        self.random = random.Random(options.seed)
        self.host = lambda server: f"127.0.0.1{server}"
        self.processes, self.controls, self.lies, self.environment = {}, {}, {}, {}
        self.programs = dict.fromkeys(ALL, options.gridlock)
        self.lock, self.firms, self.may_stop = threading.RLock(), [], False
        self.closed, self.last_published = 0, 0
        self.firms_clock = 0  # By so many seconds a scene has moved it. An export counts from its file's time.

    # Verdicts

    def expect(self, rows, holds, what):
        """Records whether these rows held. `what` says what is wrong if they did not."""
        self.record.add("expect", rows=rows, holds=bool(holds), what="" if holds else what)
        return bool(holds)

    def require(self, rows, holds, what):
        if not self.expect(rows, holds, what):
            raise Ended

    def need(self, answer, what=None):
        if not answer:
            raise NotSetUp(what or answer.text[-600:])
        return answer

    def owe(self, debts, other_numbers=()):
        """Records how much of each debt may be set off in all, from the open run on."""
        for debtor, creditor, number, cents, *_ in debts:
            self.record.add("debt", debt=[debtor, creditor, str(number)], cents=cents, run=self.closed + 1,
                            other_numbers=other_numbers)
        return debts

    def collect(self):
        """At the end of a scene, has each firm fetch what it can, and looks for servers that stopped by themselves."""
        for firm in self.firms if len(self.status()) >= 5 else []:
            for run in firm("status").value.get("statements", []):
                self.expect("P42 P44", firm("statement", "--run", run), f"{firm.id} is not shown run {run}, which `status` lists")
        for server in self.processes:
            self.note_a_stop(server)

    # Commands

    def run(self, *arguments, seconds=PATIENCE_S, prefix=(), program=None):
        command = [*prefix, program or self.options.gridlock, *map(str, arguments)]
        try:
            done = subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=seconds,
                                  stdin=subprocess.DEVNULL)
            return Answer(done.returncode, done.stdout, done.stderr)
        except subprocess.TimeoutExpired:
            return Answer(None, "", f"no answer in {seconds} s")

    def operators(self, *arguments, signers=ALL[:5], tries=3):
        keys = [word for server in signers for word in ("--key", f"server-{server}/identity.key")]
        for _ in range(tries):
            answer = self.run("--json", "charter", *arguments, "--charter", "charter.toml", *keys, seconds=90)
            self.record.add("operators", arguments=list(map(str, arguments)), exit=answer.exit, got=answer.text[-600:])
            if answer:
                break
        return answer

    def amend(self, edit):
        answer = self.operators("amend", "--to", write("new.toml", edit(read("charter.toml"))), tries=1)
        if answer:
            self.run("charter", "update", "--charter", "charter.toml")
        return answer

    def enrol(self, *names, quota=512, program=None):
        firms = [Firm(self, name, program=program) for name in names]
        rows = "".join(f"{firm.id},{firm.key},{quota}\n" for firm in firms)
        self.need(self.operators("enrol", "--firms", write("firms.csv", "id,key,max_slots\n" + rows)))
        self.firms += firms
        return firms

    def simulate(self, steps, *more, seconds=PATIENCE_S):
        answer = self.run("simulate", "--charter", "charter.toml", "--invoices", "economy.csv", "--steps", steps,
                          "--timeout", seconds, *more, seconds=seconds + 30)
        self.record.add("load", steps=steps, exit=answer.exit, got=answer.text[-500:])
        return answer

    def populate(self, firms, invoices):
        """Enrols a made-up economy, which `simulate` then plays."""
        self.need(self.run("generate", "--firms", firms, "--invoices", invoices, "--seed", self.options.seed,
                           "--out", "economy.csv"))
        self.need(self.simulate("enrol"))

    def status(self):
        servers = self.run("--json", "status", "--charter", "charter.toml", seconds=60).value.get("servers", [])
        return {it["server"]: it["status"] for it in servers if it["status"] and it["server"] not in self.lies}

    def summary(self):
        return "; ".join(f"{server} {it['health']} at {it['log_height']}, {it['books_missing']} missing"
                         for server, it in self.status().items()) or "no server answers"

    def serves(self, servers=ALL, seconds=120):
        def test():
            status = self.status()
            return all(status.get(it, {}).get("health") == "Serving" for it in servers if it not in self.lies)
        return wait(test, seconds)

    def close(self, rows="P34 P73"):
        self.closed += 1
        answer = self.operators("close", "--run", self.closed)
        has_closed = answer or any(it["open_run"] > self.closed for it in self.status().values())
        self.require(rows, has_closed, f"five operators cannot close run {self.closed}: {answer.text[-200:]}")

    def is_published(self, seconds=PATIENCE_S, servers=5):
        def test():
            return sum((it["published"] or 0) >= self.closed for it in self.status().values()) >= servers
        if is_published := wait(test, seconds):
            self.record.add("published", run=self.closed)
            self.last_published = self.closed
        return is_published

    def published(self, rows="P73", seconds=PATIENCE_S, servers=5):
        is_published = self.is_published(seconds, servers)
        self.require(rows, is_published, f"run {self.closed} is not published in {seconds} s: {self.summary()}")

    def night(self, rows="P73", **how):
        self.close(rows + " P34")
        self.published(rows, **how)

    # Servers

    def found(self, names=None, edit=None, is_audited=False, program=None, **limits):
        hosts = ",".join(map(names or self.host, ALL))
        self.need(self.run("local", "--dir", ".", "--hosts", hosts, *["--audit"] * is_audited, program=program))
        charter = with_limits(read("charter.toml"), {"max_books_a_run": 1000, **limits})
        write("charter.toml", edit(charter) if edit else charter)
        for server in ALL:
            shutil.copy("charter.toml", f"server-{server}")
            write(f"server-{server}/server.toml", "threads = 2\n" + "".join(
                f'{name} = "{self.host(server)}:{self.port(server) + offset}"\n'
                for offset, name in enumerate(["listen", "listen_peers", "listen_runs"])))
            with open(write(f"server-{server}/faults", bytes(256)), "r+b") as file:
                self.controls[server] = mmap.mmap(file.fileno(), 256)

    def open(self, **how):
        self.found(**how)
        self.start(*ALL)
        self.need(self.serves(), "the servers did not start")

    def port(self, server):
        """That for firms. Those for peers and for runs follow it."""
        return 7097 + 3 * server

    def needs_liar(self, server, *flags):
        self.need(os.path.exists(self.options.liar), "there is no program `liar`")
        refusal = subprocess.run([self.options.liar, "--dir", "nowhere", *map(str, flags)], capture_output=True, text=True)
        self.need(refusal.returncode != 2, f"`liar` does not know {flags}")
        self.lies[server] = list(map(str, flags))

    def is_up(self, server):
        return server in self.processes and self.processes[server].poll() is None

    def note_a_stop(self, server):
        if server in self.processes and server not in self.lies and not self.may_stop:
            self.expect("P78", self.is_up(server), f"server {server} stopped by itself: {self.log(server)[-300:]}")

    def start(self, *servers):
        with self.lock:
            for server in (it for it in servers if not self.is_up(it)):
                self.note_a_stop(server)
                folder = os.path.abspath(f"server-{server}")
                environment = dict(os.environ, LD_PRELOAD=f"{self.options.out}/shim.so", FAULTS=f"{folder}/faults",
                                   SOURCE=self.host(server), **self.environment.get(server, {}))
                program = self.options.liar if server in self.lies else self.programs[server]
                with open(f"{self.folder}/server-{server}.log", "a") as log:
                    self.processes[server] = subprocess.Popen(
                        [program, "server", "run", "--dir", folder, *self.lies.get(server, [])],
                        env=environment, stdout=log, stderr=log)

    def supervise(self):
        """Starts a server again whenever it has ended, as the systemd unit does."""
        def watch():
            while True:
                time.sleep(2)
                self.start(*ALL)
        self.may_stop = True
        threading.Thread(target=watch, daemon=True).start()

    def log(self, server):
        return read(f"{self.folder}/server-{server}.log")

    def resident_mib(self, server):
        return int(read(f"/proc/{self.processes[server].pid}/statm").split()[1]) // 256

    # Faults

    def kill(self, *servers):
        with self.lock:
            self.record.add("fault", what="kill", servers=servers)
            for server in servers:
                self.note_a_stop(server)
            dying = [self.processes.pop(it) for it in servers if it in self.processes]
            for process in dying:
                process.kill()
            for process in dying:
                process.wait()

    def signal(self, number, *servers):
        self.record.add("fault" if number == signal.SIGSTOP else "mended", what=number.name, servers=servers)
        for server in filter(self.is_up, servers):
            self.processes[server].send_signal(number)

    def wipe(self, *servers):
        self.kill(*servers)
        self.record.add("fault", what="lost disk", servers=servers)
        for server in servers:
            shutil.rmtree(f"server-{server}/data")
            self.need(self.run("server", "recover", "--dir", f"server-{server}", program=self.programs[server]))

    def roll_back(self, *servers):
        """Copies their disks, lets them run on for a while, kills them, and puts the copies back."""
        self.kill(*servers)
        for server in servers:
            subprocess.check_call(["cp", "-a", f"server-{server}/data", f"server-{server}/old"])
        self.start(*servers)
        time.sleep(4)
        self.kill(*servers)
        self.record.add("fault", what="old disk", servers=servers)
        for server in servers:
            shutil.rmtree(f"server-{server}/data")
            os.rename(f"server-{server}/old", f"server-{server}/data")

    def set_clock(self, seconds, *servers):
        self.record.add("fault" if seconds else "mended", what=f"clock {seconds:+} s", servers=servers)
        for server in servers:
            self.controls[server][:8] = struct.pack("q", seconds)

    def fail_calls(self, server, action=NOTHING, calls=0, path="", errno=0, times=1 << 60):
        """From now on these system calls fail, or kill the server, if their path contains `path`."""
        self.record.add("fault" if action else "mended", what=f"calls on {path!r}", servers=[server])
        self.controls[server][8:16] = struct.pack("q", NOTHING)
        self.controls[server][16:] = struct.pack("6q192s", errno, calls, 0, times, 0, 0, path.encode())
        self.controls[server][8:16] = struct.pack("q", action)

    def firewall(self, *rules, table="t"):
        """Replaces one table's rules for incoming packets. While no table has any, the network is whole."""
        self.record.add("fault" if rules else "mended", what="firewall", rules=rules)
        chain = "\n".join(["type filter hook input priority 0;", *rules])
        forget = f"add table ip {table}\ndelete table ip {table}"
        subprocess.run(["nft", "-f", "-"], input=f"{forget}\ntable ip {table} {{\nchain c {{\n{chain}\n}}\n}}\n",
                       text=True, check=True)

    def reachable_by_firms(self, *servers):
        self.firewall(*(f"tcp dport {self.port(it)} reject with tcp reset" for it in ALL if it not in servers))

    def play_a_fault(self, draw, victims):
        kind = draw.choice(["kill", "kill", "pause", "wipe", "old disk", "cut", "clock"])
        if kind == "kill":
            self.kill(*victims)
        elif kind == "wipe":
            self.wipe(*victims)
        elif kind == "old disk":
            self.roll_back(*victims)
        elif kind == "pause":
            self.signal(signal.SIGSTOP, *victims)
        elif kind == "cut":
            self.firewall(*(f"ip {end} {self.host(it)} drop" for it in victims for end in ("saddr", "daddr")))
        else:
            self.set_clock(-draw.choice([5, 600]), *victims)
        time.sleep(draw.uniform(2, 8))
        if kind == "pause":
            self.signal(signal.SIGCONT, *victims)
        elif kind == "cut":
            self.firewall()
        elif kind == "clock":
            self.set_clock(0, *victims)
        self.start(*victims)
        self.expect("P75 P77", self.serves(victims), f"servers {victims} do not serve again after a fault ({kind})")

    @contextlib.contextmanager
    def storm(self, firms=12, faults=2):
        """Meanwhile other firms keep sending books, and servers fail. With the liars, at most two are faulty at once."""
        stop, draw, sequences = threading.Event(), random.Random(self.random.random()), itertools.count(1)
        honest, most = [it for it in ALL if it not in self.lies], faults - len(self.lies)

        def fail():
            while most and not stop.wait(draw.uniform(1, 6)):
                self.play_a_fault(draw, draw.sample(honest, draw.randint(1, most)))

        def send(booked):
            after = ["--after-run", booked] if booked else []
            return self.simulate("send", "--rate", 10, "--own-connections", "--run", next(sequences), *after)

        def load():
            while not stop.wait(3):
                sent = send(self.last_published)
                # A run was published meanwhile. These firms fetch nothing, so we do for them what the refusal says.
                if behind := re.search(r"must account for run (\d+)", sent.text):
                    sent = send(int(behind[1]))
                self.expect("P24", sent, f"books are not saved, with at most two servers faulty: {sent.text[-200:]}")

        if firms:
            self.populate(firms, 5 * firms)
        threads = [threading.Thread(target=task, daemon=True) for task in ([fail, load] if firms else [fail])]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop.set()
        for thread in threads:
            thread.join()
