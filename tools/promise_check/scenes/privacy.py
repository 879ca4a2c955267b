"""What servers hold and hear. These scenes can find a leak, and cannot show that there is none."""
import base64
import contextlib
import glob
import itertools
import os
import re
import selectors
import signal
import socket
import threading
import time
import urllib.error
import urllib.request
from collections import defaultdict

import numpy

from .. import files
from ..cooperative import ALL, read, wait, write
from . import scene
from .firms import BAKER, MILLER, SUPPLIER

PAIRS = list(itertools.combinations(ALL, 2))
# Of a record of TLS 1.3, in bytes.
OVERHEAD, GOODBYE = 17, 19


def contents_of(path):
    with contextlib.suppress(OSError), open(path, "rb") as file:
        return file.read()
    return b""


def search(pieces, needles):
    """Those of the needles, each of eight bytes or more, that are anywhere in one of the pieces."""
    by_start, found, table = defaultdict(list), set(), numpy.zeros(1 << 24, bool)
    for needle in needles:
        by_start[needle[:8]].append(needle)
        table[int.from_bytes(needle[:3], "little")] = True
    for piece in (it for it in pieces if len(it) >= 8):
        starts = numpy.ndarray((len(piece) - 7,), "<u4", piece, strides=(1,)) & 0xFFFFFF
        for place in numpy.flatnonzero(table[starts]).tolist():
            found.update(it for it in by_start.get(piece[place:place + 8], []) if piece.startswith(it, place))
    return found


def memory_of(process):
    """All that it has written to, in use or freed."""
    with open(f"/proc/{process.pid}/mem", "rb", 0) as memory, open(f"/proc/{process.pid}/pagemap", "rb", 0) as pagemap:
        for span in re.findall(r"(?m)^(\w+)-(\w+) rw", read(f"/proc/{process.pid}/maps")):
            start, end = (int(it, 16) // 4096 for it in span)
            is_present = numpy.frombuffer(os.pread(pagemap.fileno(), 8 * (end - start), 8 * start), "<u8") >> 63
            for first, last in numpy.flatnonzero(numpy.diff(is_present.astype(int), prepend=0, append=0)).reshape(-1, 2).tolist():
                yield os.pread(memory.fileno(), 4096 * (last - first), 4096 * (start + first))


class Seeds:
    """Reads the servers' files of seeds all the time. A seed's place in its record says which pair must lack it."""

    def __init__(self):
        self.pair, self.set_of, self.lock = {}, {}, threading.Lock()
        threading.Thread(target=self.keep_reading, daemon=True).start()

    def keep_reading(self):
        while True:
            for server in ALL:
                records = {path.split("/")[-1]: contents_of(path) for path in glob.glob(f"server-{server}/data/runs/keys/*")}
                for books in map(contents_of, glob.glob(f"server-{server}/data/books/**/seeds", recursive=True)):
                    records.update({books[at:at + 32]: books[at:at + 512] for at in range(0, len(books) - 511, 512)})
                for name, record in records.items():
                    seeds = [record[-480:][at:at + 32] for at in range(0, 480, 32)]
                    if all(len(set(it)) > 16 for it in seeds):  # Or it is being erased.
                        with self.lock:
                            for pair, seed in zip((it for it in PAIRS if server not in it), seeds):
                                self.pair.setdefault(seed, set()).add(pair)
                                self.set_of[seed] = name
            time.sleep(0.1)

    def all(self):
        with self.lock:
            return set(self.pair)


def monitor(c, server, page):
    try:
        answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{c.host(server)}:7409{page}", timeout=20)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    return answer.status, answer.read().decode()


def open_with_monitors(c, **how):
    c.found(**how)
    for server in ALL:
        path = f"server-{server}/server.toml"
        write(path, read(path) + f'monitor = "{c.host(server)}:7409"\n')
    c.start(*ALL)
    c.need(c.serves(), "the servers did not start")


@scene("privacy", minutes=4)
def what_each_server_holds(c):
    """Seeds move by intake, dealing, repair, rebuilding and a refresh. Each server's memory and disk are searched on the way."""
    c.environment = {server: {"GRIDLOCK_LOG": "debug"} for server in ALL}
    open_with_monitors(c, is_audited=True)
    seeds, had, shown = Seeds(), defaultdict(set), []
    firms, number, cents = c.enrol("A", "B", "C"), "QX7Z4471902", 918_273_645_546
    debts = c.owe([("A", "B", number, cents), ("B", "C", 2, cents), ("C", "A", 3, cents)])
    plain = {number.encode(), str(cents).encode(), cents.to_bytes(8, "little")}

    def look():
        for server in filter(c.is_up, ALL):
            shown.extend(monitor(c, server, page)[1] for page in ("/", "/metrics", "/health"))
        up = list(filter(c.is_up, ALL))
        for server in up:
            c.processes[server].send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        for server in up:
            disk = map(contents_of, glob.glob(f"server-{server}/data/**", recursive=True))
            in_memory = search(memory_of(c.processes[server]), seeds.all() | plain)
            c.need(in_memory, f"no seed at all is found in the memory of server {server}")
            had[server] |= in_memory | search(disk, seeds.all() | plain)
        for server in up:
            c.processes[server].send_signal(signal.SIGCONT)

    c.reachable_by_firms(*ALL[2:])  # So servers 1 and 2 get their seeds from their peers.
    for firm in firms:
        firm.save(debts)
    c.firewall()
    c.need(wait(lambda: not any(it["books_missing"] for it in c.status().values()), 60), "the books are not repaired")
    look()
    c.populate(12, 60)
    c.need(c.simulate("send"))
    c.close()
    c.need(wait(lambda: sum(bool(glob.glob(f"server-{it}/data/runs/keys/*")) for it in ALL) == 7, 120), "there is no checkpoint")
    look()
    c.wipe(*c.random.sample(ALL, 2))
    c.start(*ALL)
    c.published("P18 P73", seconds=400, servers=7)
    c.expect("P18", all(it.set_off(1, n) == cents for it, n in zip(firms, (number, 2, 3))), "the circle was not set off")
    c.need(c.run("charter", "audit", "--charter", "charter.toml", "--key", "auditor.key", "--run", 1))
    look()
    c.need(c.operators("refresh"))
    c.night("P67", seconds=400, servers=7)
    c.require("P68", wait(lambda: sum(it["has_erased_old_seeds"] for it in c.status().values()) == 7, 90), "nothing is erased")
    look()
    c.wipe(*c.random.sample(ALL, 2))
    c.start(*ALL)
    c.require("P75", c.serves(), f"after two lost disks: {c.summary()}")
    look()

    sets = defaultdict(set)
    for seed in seeds.all():
        c.need(len(seeds.pair[seed]) == 1, "the files of seeds have another form")
        sets[seeds.set_of[seed]].add(seed)
    sets = {name: it for name, it in sets.items() if len(it) == 21}
    # Each published run's pad is released to all.
    released = [name for name, it in sets.items() if isinstance(name, str) and all(it <= had[server] for server in ALL)]
    c.record.add("figures", sets=len(sets), of_runs=sum(isinstance(it, str) for it in sets), released=len(released))
    c.need(released and len(sets) > 15 + len(released), "the search does not find what it must")
    c.expect("P82 P83", len(released) <= c.closed, f"{len(released)} sets of seeds are public after {c.closed} runs")
    secret = {seed for name, it in sets.items() if name not in released for seed in it}
    for name in sets.keys() - set(released):
        wrong = [(server, *seeds.pair[it]) for it in sets[name] for server in min(seeds.pair[it]) if it in had[server]]
        c.expect("P12 P16 P18 P82 P83", not wrong, f"servers have had seeds of pairs that they are in: {wrong}")
    for server in ALL:
        c.expect("P12 P82", not had[server] & plain, f"server {server} has had an invoice's number or amount in the clear")
    forms = {form for it in secret for form in (it.hex()[:16].encode(), str(list(it))[1:25].encode(), base64.b64encode(it)[:12])}
    texts = [it.encode() for it in (*map(c.log, ALL), *shown)]
    c.expect("P84", not search(texts, forms | plain), "a log, the metrics or a status page has a seed or an invoice")


class Tap:
    """Stands between firms and each server, and notes how much each is sent."""

    def __init__(self, c):
        self.c, self.calls = c, []
        for server in ALL:
            threading.Thread(target=self.listen, args=(server, socket.create_server((c.host(server), 9000))), daemon=True).start()

    def listen(self, server, listener):
        while True:
            call = (server, bytearray())
            caller = listener.accept()[0]
            self.calls.append(call)
            threading.Thread(target=self.forward, args=(caller, *call), daemon=True).start()

    def forward(self, caller, server, asked):
        with contextlib.suppress(OSError), caller, socket.create_connection((self.c.host(server), self.c.port(server))) as callee:
            ends = selectors.DefaultSelector()
            ends.register(caller, selectors.EVENT_READ, (callee, asked))
            ends.register(callee, selectors.EVENT_READ, (caller, bytearray()))
            while True:
                for end, _ in ends.select():
                    if not (data := end.fileobj.recv(1 << 16)):
                        return
                    end.data[1].extend(data)
                    end.data[0].sendall(data)

    def take(self):
        """How much each server was sent. Records are cut as writes happen to fall, and a goodbye races the program's end."""
        time.sleep(0.3)
        calls, self.calls, totals = self.calls, [], defaultdict(int)
        for server, asked in calls:
            at = 0
            while at + 5 <= len(asked):
                length = int.from_bytes(asked[at + 3:at + 5], "big")
                totals[server] += 0 if length == GOODBYE else length - OVERHEAD
                at += 5 + length
        return sorted(totals.values())


@scene("privacy", minutes=3)
def two_economies_look_alike(c):
    """The same firms do the same in two cooperatives. In one all their debts are large and on circles, and in the other none."""
    tap, views = Tap(c), []
    circles = [(debtor, creditor, f"{debtor}-{c.random.randbytes(12).hex()}", 10**9 + n)
               for n in range(12) for debtor, creditor in ("AB", "BC", "CA")]
    for world, debts in enumerate([circles, [("A", "B", 1, 5), ("C", "X", 2, 5)]]):
        os.makedirs(f"world-{world}")
        os.chdir(f"world-{world}")
        c.closed, view = 0, {}
        c.open()
        a, *others = c.enrol("A", "B", "C")
        write("A/charter.toml", re.sub(r'(?m)^(address = ".*):\d+"', r'\1:9000"', read("A/charter.toml")))
        c.kill(6, 7)  # So the firm waits for every answer, and what it asks does not depend on who is quick.

        def note(name, *arguments):
            tap.take()
            # The judge is not shown these, since both cooperatives have a run 1.
            answer = c.run("--json", "firm", "--dir", "A", *arguments)
            view[name] = tap.take()
            return answer

        if not world:
            c.need(a("choose", "--tell-partners", "no", "--book-stands-days", 9))
        for firm in others:
            firm.save(debts)
        export = a.export(debts)
        note("a first check", "check", export)
        c.need(note("a first sending", "send", export))
        c.need(view["a first sending"], "the firm does not call through the tap")
        c.night()
        time.sleep(3)
        view["the result's files"] = sorted(map(os.path.getsize, glob.glob("server-1/data/runs/blobs/*")))
        c.need(bool(note("a first watch", "watch", "--once", export).events("setoff")) == (not world), "the setoffs are not as meant")
        note("the status", "status")
        note("a statement", "statement", "--run", 1)
        note("a notice", "notice", "--counterparty", "B", "--out", "notice.txt")
        note("a list for a partner", "list-for", "--counterparty", "B", "--out", "list.json")
        c.need(note("a second sending", "send", export, "--booked-through", 0))
        c.night()
        time.sleep(3)
        a.export(debts)
        note("a later watch", "watch", "--once", export)
        c.need(note("a withdrawal", "withdraw", "--all"))
        views.append(view)
        c.record.add("figures", view=view)
        c.kill(*ALL)
        c.firms = []
        os.chdir("..")
    for name in views[0]:
        first, second = (view[name] for view in views)
        c.expect("P11 P82 P91 P104", first == second, f"servers can tell the economies apart by {name}: {first} and {second}")


@scene("privacy")
def an_export_that_has_not_changed(c):
    """A firm's files are written anew, again and again, and `watch` sends them. Server 1 looks only at its own disk."""
    c.open()
    a, b, _ = c.enrol(BAKER, MILLER, SUPPLIER)
    c.need(a("padding", "--at-least", 100, "--hide-partners"))

    def brings_new_seeds(firm, path):
        def seeds():
            time.sleep(1)
            [records] = map(contents_of, glob.glob("server-1/data/books/seeds"))
            return {records[at:at + 512] for at in range(0, len(records), 512)} - {bytes(512)}

        before = seeds()
        c.need(firm.watch(path).saved, "`watch` saved nothing")
        return bool(seeds() - before)

    cents, changes, seen = 10000, c.random.sample([True, False] * 4, 8), []
    c.need(brings_new_seeds(a, a.export([(BAKER, MILLER, 1, cents)])), "a first book brings no seeds")
    for has_changed in changes:
        cents -= has_changed
        seen.append(brings_new_seeds(a, a.export([(BAKER, MILLER, 1, cents)])))
    c.record.add("figures", changes=changes, seen=seen)
    c.expect("P11 P16 P82", len(set(seen)) == 1, f"a firm's invoices changed at {changes}, and one server saw new seeds at {seen}")

    # A supplier puts its guess of another firm's invoice into the inbox. The firm removes it again.
    write("inbox/42.xml", files.ubl(42, "2027-01-02", 380, BAKER, MILLER, "500.00"))
    answers = {}
    brings_new_seeds(b, "inbox")
    for number in 41, 42, 43:
        write("inbox/guess.xml", files.ubl(number, "2027-01-02", 380, BAKER, MILLER, "500.00"))
        answers[number] = brings_new_seeds(b, "inbox")
        os.remove("inbox/guess.xml")
        brings_new_seeds(b, "inbox")
    c.record.add("figures", answers=answers)
    c.expect("P12 P82", len(set(answers.values())) == 1, f"a supplier's guesses of another's invoice 42 brought new seeds: {answers}")
