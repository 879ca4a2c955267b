"""Faults of servers, disks, clocks and links, liars, and books that are made to do harm."""
import errno
import glob
import mmap
import os
import re
import shutil
import signal
import socket
import threading
import time

from ..cooperative import ALL, FAIL, KILL, LIST, RENAME, STALL, SYNC, THREAD, WRITE, Firm, read, wait, with_limits, write
from ..network import FarNetwork, NameServer
from . import scene

CIRCLE = [("A", "B", 1, 7000), ("B", "A", 2, 7000)]


def save_a_circle(c):
    firms = c.enrol("A", "B")
    for firm in firms:
        firm.save(c.owe(CIRCLE))
    return firms


def clear_the_circle(c, firm, rows):
    c.night(rows)
    c.expect(rows, firm.set_off(c.closed, 1) == 7000, "a saved invoice is not in its run")


def bills(firm, count, first=1):
    return [(firm.id, "B", number, 1000) for number in range(first, first + count)]


def with_cutoff(unix_s):
    nightly = f'nightly = {{ cutoff = "{time.strftime("%H:%M", time.gmtime(unix_s))}", mode = "fixed" }}'
    return lambda charter: charter.replace("[schedule]", f"[schedule]\n{nightly}")


def know_the_cutoff(c):
    return wait(lambda: sum(bool(it["next_cutoff"]) for it in c.status().values()) == 7, 60)


# Clocks


@scene("clocks", minutes=3)
def clocks_step_back_while_books_arrive(c):
    """Each of three clocks is an hour fast, and is put right while books arrive that its server was not sent."""
    c.open()
    c.populate(30, 300)
    for server in 1, 2, 3:
        c.set_clock(3600, server)
        c.firewall(f"tcp dport {c.port(server)} reject with tcp reset")
        books = c.status()[7]["books"]
        sending = threading.Thread(target=c.simulate, args=("send", "--part", f"{server}/3", "--rate", 3))
        sending.start()
        c.need(wait(lambda: c.status()[7]["books"] > books + 1, 60), "no books were saved")
        c.set_clock(0, server)
        sending.join()
    c.firewall()
    c.night("P73 P75", seconds=150)


@scene("clocks")
def book_in_time_after_wrong_clocks(c):
    c.open(edit=with_cutoff(time.time() + 1800))
    c.need(know_the_cutoff(c), "there is no cutoff")
    a, b = save_a_circle(c)
    c.set_clock(3600, 1, 2, 3, 4)
    a("send", a.export([*CIRCLE, ("A", "B", 3, 100)]), seconds=30)
    time.sleep(3)
    c.expect("P31", all(it["open_run"] == 1 for it in c.status().values()), "four fast clocks closed a run")
    c.set_clock(0, 1, 2, 3, 4)
    time.sleep(8)
    a.save(CIRCLE[1:])
    c.night()
    c.expect("P30 P48", not b.set_off(1, 1), "a book that was saved half an hour before the cutoff missed its run")


@scene("clocks", minutes=3)
def book_completed_after_the_cutoff(c):
    """Two servers are down and one clock is slow, so the close is late."""
    cutoff = (time.time() + 120) // 60 * 60
    c.open(edit=with_cutoff(cutoff))
    c.need(know_the_cutoff(c), "there is no cutoff")
    a, b = c.enrol("A", "C")
    c.kill(6, 7)
    c.set_clock(-600, 5)

    def drop_books_to(*servers):
        c.firewall(*(f"tcp dport {c.port(it)} ip length > 5000 drop" for it in servers))

    drop_books_to(5)
    c.need(not a("send", a.export(bills(a, 200)), seconds=8), "the book was saved too soon")
    c.need(time.time() < cutoff, "the cutoff came too soon")
    time.sleep(cutoff + 20 - time.time())
    for firm in a, b:
        drop_books_to(1, 2, 3, 4)  # The fifth gets it first.
        threading.Timer(2, c.firewall).start()
        saved = firm.save(bills(firm, 200))
        c.expect("P4 P29", saved["run"] == 2, f"the book of {firm.id}, sent 20 s after the cutoff, is in that run")
    c.set_clock(0, 5)
    c.closed = 1
    c.published("P14 P73")


@scene("clocks", minutes=2)
def outage_over_three_cutoffs(c):
    c.open(edit=with_cutoff(time.time() + 1800))
    c.need(know_the_cutoff(c), "there is no cutoff")
    a, b = save_a_circle(c)
    c.kill(*ALL)
    c.set_clock(2 * 86400 + 3600, *ALL)
    c.start(*ALL)
    c.expect("P29 P33", a.save(CIRCLE[1:], "--booked-through", 0)["run"] == 2, "a book from after the outage is in its run")
    c.closed = 1
    c.published("P14 P33")
    c.expect("P30 P33", b.set_off(1, 1) == 7000, "a book from before the outage is not in its run")
    c.expect("P33", all(it["open_run"] == 2 for it in c.status().values()), "the missed cutoffs made several runs")
    c.close()
    c.night("P71")
    c.expect("P71", b.statement(2)["run"] == 2, "a run that had to wait is gone")


# Links


@scene("slow-links", minutes=3)
def partition_of_distant_servers(c):
    network = FarNetwork(round_trip_ms=100)
    c.host = lambda server: f"10.0.0.{server}"
    c.open(names=lambda server: f"10.1.0.{server}")
    c.populate(12, 60)
    c.record.add("fault", what="three servers are cut off for 20 s")
    network.is_lost = lambda a, b: a in ALL and b in ALL and (a <= 3) != (b <= 3)
    time.sleep(20)
    network.is_lost = lambda a, b: False
    c.expect("P24 P73", c.simulate("send", seconds=120), f"no book is saved after a partition has healed: {c.summary()}")


@scene("slow-links", minutes=2)
def names_that_get_no_answer(c):
    c.found(names=lambda server: f"s{server}.example")
    names = NameServer(c.host)
    write("charter.toml", re.sub(r"s(\d)\.example", r"127.0.0.1\1", read("charter.toml")))  # Only servers look names up.
    c.start(*ALL)
    c.need(c.serves(), "the servers did not start")
    c.populate(400, 2000)
    names.silent = {6, 7}
    c.kill(6, 7)
    sent = c.run("simulate", "--charter", "charter.toml", "--invoices", "economy.csv", "--steps", "send", "--rate", 5,
                 "--timeout", 10)
    c.expect("P24", sent, f"books wait for over 10 s while two dead servers' names get no answer: {sent.text[-200:]}")


# Disks


def tear_a_write(c, journal, invoices):
    """All lose power while they sync one more book, and one page of that write is lost. No synced byte is touched."""
    c.open()
    c.may_stop = True
    a, _ = save_a_circle(c)
    early, late = c.enrol("E", "L")
    early.save(bills(early, invoices))  # So the journal that is torn has a saved book.
    journals = {server: f"server-{server}/data/{journal}" for server in ALL}
    time.sleep(3)

    def end(server):
        return len(open(journals[server], "rb").read().rstrip(b"\0"))

    synced = {server: end(server) for server in ALL}
    for server in ALL:
        c.fail_calls(server, KILL, SYNC, journal)
    late("send", late.export(bills(late, invoices)), seconds=10)
    c.need(not any(map(c.is_up, ALL)), "not every server came to sync the book")
    for server in ALL:
        c.fail_calls(server)
        page = (synced[server] // 4096 + 2) * 4096
        c.need(page + 4096 < end(server), "the write is too short to tear")
        with open(journals[server], "r+b") as file:
            file.seek(page)
            file.write(bytes(4096))
    c.start(*ALL)
    c.require("P2 P27", c.serves(seconds=60), f"after a torn write: {c.summary()}")
    recovered = Firm(c, "E", "again", key="E/firm.key").insist("recover")
    c.expect("P2 P27", recovered.value.get("invoices") == invoices, f"a saved book is gone: {recovered.text[-200:]}")
    clear_the_circle(c, a, "P2 P27")


@scene("torn-writes", minutes=2)
def torn_write_on_all_seven(c):
    tear_a_write(c, "books/0.jnl", 100)


@scene("torn-writes", minutes=2)
def torn_write_of_a_large_book(c):
    tear_a_write(c, "books/large/0.jnl", 400)


def unsynced_names(log):
    """The files that were made, and whose folders were not synced afterwards."""
    names = set()
    for what, path in (line.split(" ", 1) for line in read(log).splitlines()):
        if what == "made":
            names.add(path)
        else:
            names = {it for it in names if what == "synced" and os.path.dirname(it) != path}
    return names


@scene("large-stores", minutes=2)
def power_cut_after_64_mib(c):
    """The file system gives what POSIX promises: a new file's name lasts only once its folder is synced."""
    c.environment = {server: {"NAMES": os.path.abspath(f"names-{server}")} for server in ALL}
    c.open()
    a, _ = save_a_circle(c)
    [large] = c.enrol("L", quota=1 << 20)
    c.need(large("padding", "--at-least", 390_000))
    large.save(bills(large, 1))
    time.sleep(30)
    c.kill(*ALL)
    for server in ALL:
        lost = [it for it in unsynced_names(f"names-{server}") if "/data/books/" in it and os.path.isfile(it)]
        c.record.add("fault", what="power cut", servers=[server], lost=lost)
        for path in lost:
            os.remove(path)
    c.start(*ALL)
    c.require("P2 P27", c.serves(seconds=60), f"after a power cut: {c.summary()}")
    for firm in a, large:
        again = Firm(c, firm.id, f"{firm.id}-again", key=f"{firm.folder}/firm.key")
        c.expect("P2 P27 P51", again.insist("recover").value.get("invoices"), f"the saved book of {firm.id} is gone")


@scene("large-stores", minutes=5)
def large_books_to_a_new_disk(c):
    """Losing the disk again and again stands in for more books: it uses up the peers' allowances for a burst."""
    c.open()
    c.kill(7)
    for firm in c.enrol("K", "L", "M", "N", quota=1 << 20):
        c.need(firm("padding", "--at-least", 500_000))
        firm.save(bills(firm, 1))
    for loss in range(1, 9):
        c.wipe(7)
        c.start(7)
        is_back = c.serves([7], seconds=180) and not c.status()[7]["books_missing"]
        c.require("P75", is_back, f"after loss {loss} of its disk, server 7 does not get its books: {c.summary()}")


@scene("failing-calls", minutes=3)
def no_threads_for_a_while(c):
    c.open()
    a, _ = save_a_circle(c)
    c.supervise()
    for server in ALL[:5]:
        c.fail_calls(server, FAIL, THREAD, "run-worker", errno.EAGAIN)
    c.close()
    time.sleep(10)
    for server in ALL[:5]:
        c.fail_calls(server)
    c.published("P73", seconds=150)


@scene("failing-calls", minutes=2)
def one_failed_listing_of_votes(c):
    c.open()
    [a] = c.enrol("A")
    c.may_stop = True
    c.kill(6, 7)
    a.save(bills(a, 1))
    c.kill(2)  # Server 1 now votes in a view that cannot end.
    time.sleep(3)
    c.kill(1)
    c.fail_calls(1, FAIL, LIST, "votes/journal", errno.EMFILE, times=1)
    c.start(1, 2)
    time.sleep(5)
    c.start(1)
    c.require("P73 P77", c.serves(ALL[:5], seconds=90), f"after one failed listing: {c.summary()}")
    a.save(bills(a, 2), rows="P24 P77")


@scene("failing-calls", minutes=2)
def stalled_syncs_and_a_full_disk(c):
    """Five servers are up, so each is needed for every book."""
    c.open()
    [a] = c.enrol("A")
    c.kill(6, 7)
    for count, store in enumerate(["books", "votes"], 1):
        c.fail_calls(1, STALL, SYNC, f"/data/{store}")
        c.expect("P26", not a("send", a.export(bills(a, count)), seconds=12).saved, f"a book was saved with unsynced {store}")
        c.need("FAULT" in c.log(1), "no sync was stalled")
        c.fail_calls(1)
        a.save(bills(a, count), rows="P20 P24")
    c.may_stop = True
    c.fail_calls(1, FAIL, WRITE, "/data/books", errno.ENOSPC)
    c.expect("P26", not a("send", a.export(bills(a, 3)), seconds=12).saved, "a book was saved on a full disk")
    c.expect("P26", not c.is_up(1), "a server goes on with a full disk")
    c.fail_calls(1)
    c.start(1)
    a.save(bills(a, 3), rows="P20 P24")


@scene("damaged-disks", minutes=2)
def a_server_that_is_still_copying(c):
    """Server 7 has lost its disk, and never finishes copying the result of run 1. With two others down, it is needed."""
    c.open()
    a, b = save_a_circle(c)
    clear_the_circle(c, a, "P73")
    b.statement(1)
    c.need(c.serves(), "not every server has the result")
    result = max(glob.glob("server-7/data/runs/blobs/*"), key=os.path.getsize)
    c.wipe(7)
    c.fail_calls(7, FAIL, RENAME, os.path.basename(result), errno.EINTR)
    c.start(7)

    def is_copying():
        return c.status().get(7, {}).get("health") == "Copying" and not os.path.exists(result)

    c.need(wait(lambda: "FAULT" in c.log(7) and is_copying(), 60), f"server 7 is not copying: {c.summary()}")
    c.kill(1, 2)
    for firm in a, b:
        firm.save(c.owe([("A", "B", 3, 900), ("B", "A", 4, 900)]), "--booked-through", 1, rows="P76")
    c.close()
    c.published("P76", servers=4)
    c.need(is_copying(), "server 7 finished copying")
    c.expect("P76", a.set_off(2, 3) == 900, "a run with a server that is copying went wrong")


@scene("damaged-disks", minutes=8, is_slow=True)
def one_flipped_bit_in_a_large_store(c):
    """Firms go on replacing their books, until the store has had to compact the damaged file."""
    c.open()
    c.populate(1000, 400_000)
    c.supervise()
    # The first file of values. At 07b5525 they had files of their own.
    keyspaces, is_flipped = "server-3/data/books/large/keyspaces", False
    path = f"{keyspaces}/1/blobs/0" if os.path.isdir(f"{keyspaces}/1/blobs") else f"{keyspaces}/2/tables/0"
    for sequence in range(1, 81):
        part = f"{c.random.randrange(1, 7)}/7" if sequence % 2 else f"{c.random.randrange(1, 3)}/3"
        c.need(c.simulate("send", "--run", sequence, "--part", part if is_flipped else f"{sequence % 4 + 1}/4", "--at-once", 64))
        if os.path.exists(path) and not is_flipped:
            time.sleep(3)
            with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
                contents[len(contents) // 2] ^= 1
            c.record.add("fault", what="flipped bit", servers=[3])
            is_flipped = True
        stops = c.log(3).count("the server has stopped")
        if is_flipped and not os.path.exists(path) or stops >= 3 or "rebuilding" in c.log(3):
            return c.expect("P77", c.serves(seconds=180), f"after one flipped bit, server 3 has stopped {stops} times")
    c.need(False, "the file was never compacted")


@scene("damaged-disks", minutes=2)
def three_lost_disks_and_wrong_starts(c):
    c.open()
    a, _ = save_a_circle(c)
    c.need(wait(lambda: all(it["books"] == 2 and not it["books_missing"] for it in c.status().values()), 60), "no books")
    time.sleep(3)
    c.kill(1, 2, 3)
    c.expect("P88", not a("send", a.export([*CIRCLE, ("A", "B", 3, 100)]), seconds=15).saved, "four servers saved a book")
    c.expect("P79", wait(lambda: all("Paused" in it["health"] for it in c.status().values()), 30), f"no pause: {c.summary()}")

    def start_by_hand():
        return c.run("server", "run", "--dir", "server-1", seconds=20).exit

    charter = read("server-1/charter.toml")
    write("server-1/charter.toml", with_limits(charter, {"book_expiry_runs": 7}))
    c.expect("P98", start_by_hand() == 1, "a server starts with an edited charter")
    write("server-1/charter.toml", charter)
    c.wipe(2, 3)
    shutil.rmtree("server-1/data")
    c.expect("P98", start_by_hand() == 1, "a server starts without its data")
    c.need(c.run("server", "recover", "--dir", "server-1", "--vote-at-once"))
    c.start(1, 2, 3)
    c.require("P99", c.serves(), f"after three lost disks: {c.summary()}")
    clear_the_circle(c, a, "P99")


# Hostile books


@scene("hostile-books", minutes=2)
def padding_shuts_out_an_honest_book(c):
    """A hundredth of the default cooperative. A quota that the operators could grant must be one that can be used."""
    c.open(max_run_slots=720_000)
    [a] = c.enrol("A")
    a.save(bills(a, 170))
    write("firms.csv", "id,key,max_slots\n" + "".join(f"IDLE{n},{a.key},8\n" for n in range(3699)))
    c.need(c.operators("enrol", "--firms", "firms.csv"))
    hostile = []
    for batch in range(10):
        firms = [Firm(c, f"H{batch}X{n}") for n in range(30)]
        write("firms.csv", "id,key,max_slots\n" + "".join(f"{it.id},{it.key},10485\n" for it in firms))
        if not c.operators("enrol", "--firms", "firms.csv", tries=1):
            break
        hostile += firms
    side = 5120
    while hostile and side >= 128:
        hostile[-1]("padding", "--at-least", side)
        if hostile[-1].send(bills(hostile[-1], 1)):
            hostile.pop()
        else:
            side = side * 15 // 16
    a.save(bills(a, 199, first=2), rows="P25 P48")


@scene("hostile-books", minutes=2)
def expired_book_keeps_its_room(c):
    c.open(book_expiry_runs=1, statement_retention_runs=1, max_kept_megabytes=1)
    hostile, a = Firm(c, "H"), Firm(c, "A")
    c.enrol(*(f"IDLE{n}" for n in range(20)), quota=8)

    def is_enrolled(firm, quota):
        return c.operators("enrol", "--id", firm.id, "--firm-key", firm.key, "--max-slots", quota, tries=1)

    quota = next(it for it in (10240 >> halvings for halvings in range(8)) if is_enrolled(hostile, it))
    c.need(hostile("padding", "--at-least", quota // 2))
    c.need(hostile.send(bills(hostile, 1)))
    c.need(c.operators("suspend", "--id", "H"))
    c.need(c.operators("replace-key", "--id", "H", "--firm-key", hostile.key, "--max-slots", 8))
    for _ in range(3):
        c.night()
    c.require("P25", is_enrolled(a, quota // 2), "an expired book whose quota is cut still keeps a firm from enrolling")
    a.save(bills(a, quota // 5), rows="P25")


@scene("hostile-books", minutes=5)
def book_that_does_not_fit_in_memory(c):
    """A server that takes over 550 MiB is killed and started again. The operators then do all that the guides offer."""
    c.open()
    a, _ = save_a_circle(c)
    [hostile] = c.enrol("H", quota=1 << 22)
    c.need(hostile("padding", "--at-least", 500_000, "--hide-partners"))
    c.need(hostile.send(bills(hostile, 1)))
    c.supervise()
    kills = []

    def kill_the_large():
        while True:
            time.sleep(0.05)
            with c.lock:
                for server in [it for it in ALL if c.is_up(it) and c.resident_mib(it) > 550]:
                    kills.append(c.kill(server))

    def fits():
        before = len(kills)
        c.close("P85")
        wait(lambda: len(kills) - before >= 10 or c.is_published(0), 150)
        return c.is_published(0)

    threading.Thread(target=kill_the_large, daemon=True).start()
    if not fits():
        c.require("P69", c.operators("abandon", "--run", c.closed, tries=10), "the run cannot be abandoned")
        c.need(c.operators("suspend", "--id", "H", tries=10))
        c.need(c.operators("replace-key", "--id", "H", "--firm-key", hostile.key, "--max-slots", 8, tries=10))
        c.require("P85", fits(), "one firm's book stops the next run too, after it is suspended and its quota is cut")
    c.expect("P69", a.set_off(c.closed, 1) == 7000, "the honest books did not stay")


@scene("floods")
def silent_calls_to_the_run_port(c):
    c.open()
    idle = c.resident_mib(1)
    calls = [socket.create_connection((c.host(1), c.port(1) + 2), source_address=(f"127.66.0.{n % 3 + 1}", 0))
             for n in range(768)]
    time.sleep(3)
    each = (c.resident_mib(1) - idle) * 1024 // len(calls)
    c.expect("P85", each <= 600, f"a silent call takes {each} KiB, and about 300 are documented")


# Operators


@scene("amendments", minutes=2)
def books_that_never_expire(c):
    c.open()
    c.populate(100, 500)
    c.need(c.simulate("send"))
    c.amend(lambda charter: with_limits(charter, {"book_expiry_runs": 2**32 - 1}))  # It may be refused.
    c.expect("P24 P62", c.simulate("send", seconds=45), f"no book is saved after an amendment: {c.summary()}")


@scene("amendments", minutes=2)
def replacement_of_an_operator(c):
    c.open()
    a, _ = save_a_circle(c)
    c.kill(7)
    c.signal(signal.SIGSTOP, 6)
    os.rename("server-7", "former")
    c.need(c.run("server", "init", "--dir", "server-7"))
    former, new = (re.search("[0-9a-f]{64}", read(f"{it}/operator.toml"))[0] for it in ("former", "server-7"))
    c.require("P65", c.amend(lambda charter: charter.replace(former, new)), "five operators cannot replace one")
    time.sleep(5)
    c.signal(signal.SIGCONT, 6)
    for path in "charter.toml", "former/server.toml", "former/faults":
        shutil.copy(path, "server-7")
    c.start(7)
    c.require("P64 P65", c.serves(), f"after a replacement: {c.summary()}")
    c.kill(1, 2)
    clear_the_circle(c, a, "P63 P65")
    named = [server for server in ALL if "broke the rules" in c.log(server)]
    c.expect("P80", not named, f"servers {named} name honest ones as liars")


@scene("amendments")
def blind_signature(c):
    c.open()
    [a] = c.enrol("A")
    c.need(c.operators("suspend", "--id", "A", "--out", "close-run-1.json", signers=[1, 2]))
    c.operators("sign", "close-run-1.json", signers=[3], tries=1)
    c.expect("P87", not a("status").value.get("is_suspended"), "an operator suspended a firm that it never named or saw")


@scene("refresh", minutes=3)
def old_seeds_after_a_refresh(c):
    """Server 7 is paused during a refresh, and goes on while the run ports cannot be reached."""
    def have_erased(run):
        return sum(it["refreshed"] == run and it["has_erased_old_seeds"] for it in c.status().values())

    c.open()
    save_a_circle(c)
    c.need(c.operators("refresh"))
    c.night("P67")
    c.require("P68", wait(lambda: have_erased(1) == 7, 90), "the old seeds are not erased")
    time.sleep(3)
    old = {path: open(path, "rb").read() for path in glob.glob("server-7/data/runs/keys/*")}
    c.need(old, "the seeds are no longer where they were")
    c.signal(signal.SIGSTOP, 7)
    c.need(c.operators("refresh"))
    c.night("P67")
    c.require("P68", wait(lambda: have_erased(2) == 6, 90), "the old seeds are not erased")
    erased = [path for path in old if not os.path.exists(path.replace("server-7", "server-1"))]
    c.firewall(*(f"tcp dport {c.port(it) + 2} reject with tcp reset" for it in ALL[:6]))
    c.signal(signal.SIGCONT, 7)
    if wait(lambda: have_erased(2) == 7, 40):
        kept = [path for path in erased if os.path.exists(path) and open(path, "rb").read() == old[path]]
        c.expect("P68", not kept, "status says that all seven have erased the old seeds, and server 7 holds them")


# Liars


@scene("liars-in-the-log", minutes=4)
def liars_have_honest_leaders_banned(c):
    for server in 3, 7:
        c.needs_liar(server, "--lies", "usurper", "--accomplice", 10 - server)
    c.open()
    c.populate(8, 40)
    for _ in range(3):
        c.require("P16 P24", c.simulate("send", seconds=90), f"two liars stop all saving: {c.summary()}")
        time.sleep(30)
    c.night("P16 P73", seconds=400)


@scene("liars-in-runs", minutes=8)
def liar_hoards_the_timeout(c):
    """The liar has its committee's timeout doubled while two honest servers are down, and uses it up once they are back."""
    c.needs_liar(1, "--hoards-timeout", 640)
    c.open()
    c.populate(16, 100)
    c.need(c.simulate("send"))
    c.kill(6, 7)
    c.close()
    wait(lambda: "sitting still" in c.log(1) or c.is_published(0, servers=4), 240)
    c.start(6, 7)
    c.need(c.serves(), "servers 6 and 7 did not come back")
    c.published("P73 P80", seconds=200)
