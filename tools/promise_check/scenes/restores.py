"""The guide's restore from backups of different ages, beside two liars, and servers that are put back from old copies."""
import os
import shutil
import subprocess
import time
from pathlib import Path

from ..cooperative import ALL, PATIENCE_S, Answer, Cooperative, Firm, wait
from ..ledgers import Ledgers
from . import scene

# Of the lost run, the first three fetch their statements, and the others do not. The last never sends again.
AWARE, UNAWARE, ABSENT = ["FA", "FB", "FC"], ["FD", "FE"], "FF"
KEPT, LOST = 2, 3


def operate(c: Cooperative, command: str, server: int, *arguments: str, seconds: float = PATIENCE_S) -> Answer:
    answer: Answer = c.run("--json", "server", command, "--dir", f"server-{server}", *arguments, seconds=seconds)
    c.record.add("operators", arguments=[command, server, *arguments], exit=answer.exit, got=answer.text[-600:])
    return answer


def back_up(c: Cooperative, server: int) -> None:
    is_done = wait(lambda: operate(c, "backup", server, "--to", f"backup-{server}").value.get("run") == c.closed, PATIENCE_S)
    c.require("P147", is_done, f"server {server} gives no backup of run {c.closed}")


def sign(c: Cooperative, server: int, *backups: int, proposal: str = "restore.json") -> Answer:
    folders = [word for it in backups for word in ("--from", f"backup-{it}")]
    return operate(c, "restore", server, *folders, "--proposal", proposal, "--within", "2", "--sign")


def play_until_the_disaster(c: Cooperative, honest: list[int], liars: list[int]) -> Ledgers:
    """Only the last of the honest has the newest backup. A refresh lies between it and the oldest."""
    ledgers = Ledgers(c, [*AWARE, *UNAWARE, ABSENT])
    for run, servers in enumerate([[*honest[:4], liars[0]], [honest[4], liars[1]], []], 1):
        ledgers.trade(4)
        for [computer] in ledgers.computers.values():
            ledgers.save(computer)
        if run == 2:
            c.need(c.operators("refresh"))
        c.night("P16 P73", seconds=600)
        present = AWARE if run == LOST else list(ledgers.computers)
        threads = ledgers.at_work(acts=2, names=AWARE)
        for server in servers:
            back_up(c, server)
        for thread in threads:
            thread.join()
        for name in present:
            ledgers.fetch(name, run)
    return ledgers


def restore(c: Cooperative, honest: list[int], liars: list[int], signers: list[int]) -> int:
    """Returns the first run. One liar offers an old backup, and the other the newest with a false file."""
    oldest, newest = honest[0], honest[4]
    c.kill(oldest)
    answer = sign(c, oldest, oldest, newest, proposal="needless.json")
    c.require("P149", not answer and "take part" in answer.text, f"while six servers work, a restore says {answer.text[-300:]}")
    c.kill(*honest, *(it for it in liars if it in signers))
    c.record.add("fault", what="lost disks", servers=[*honest, *signers])
    for server in {*honest, *signers}:
        shutil.rmtree(f"server-{server}/data")
    false = c.random.choice(sorted(it for it in Path(f"backup-{liars[1]}").glob("*/*") if it.is_file()))
    contents = bytearray(false.read_bytes())
    contents[c.random.randrange(len(contents))] ^= 1
    false.write_bytes(contents)
    c.record.add("fault", what=f"a bit of {false}", servers=liars[1:])

    c.need(sign(c, oldest, oldest, liars[0], proposal="old.json"))
    answer = sign(c, newest, newest, liars[0], proposal="old.json")
    c.expect("P149", not answer and "can be had" in answer.text, f"of a proposal before its own backup, one says {answer.text[-300:]}")
    for server in signers:
        own = [server] if server in honest else []
        answer = sign(c, server, liars[1], *own, newest)
        c.record.add("figures", with_the_false_backup=answer.exit)
        answer = answer or sign(c, server, *own, newest)
        c.require("P148", answer, f"operator {server} cannot sign: {answer.text[-300:]}")
    for server in {*honest, *signers}:
        c.require("P148", operate(c, "restore", server, "--proposal", "restore.json"), f"operator {server} cannot finish")
    c.start(*ALL)
    first: int = answer.value["first_run"]
    c.require("P148", c.serves(seconds=PATIENCE_S), f"after a restore: {c.summary()}")
    opens = {it["open_run"] for it in c.status().values()}
    c.expect("P150", opens == {first} and first >= time.time() // 60 - 10, f"the first run is {first}, and {opens} are open")
    c.need(c.run("charter", "update", "--charter", "charter.toml"))
    c.closed = first - 1
    return first


def book_notices(c: Cooperative, ledgers: Ledgers, name: str) -> None:
    """Of the lost run, from the partners that have it."""
    [computer] = ledgers.computers[name]
    lines: dict[str, int] = {}
    own = {it.number for it in ledgers.bills if name in (it.debtor, it.creditor)}
    for partner in AWARE:
        true = {number: cents for number, cents in ledgers.shown[partner][LOST].items() if number in own}
        if true:
            ledgers.computers[partner][0]("notice", "--run", LOST, "--counterparty", name, "--out", path := f"{partner}-{name}.txt")
            told = computer("verify-notice", path).value.get("invoices", [])
            c.expect("P153", {it["given_number"]: it["setoff_cents"] for it in told} == true, f"{path} has {told}, and not {true}")
            lines |= true
    ledgers.shown[name][LOST] = lines
    ledgers.booked[name] = c.closed


def play_a_restore(c: Cooperative, lies: list[str], do_liars_sign: bool) -> None:
    order = c.random.sample(ALL, 7)
    honest, liars = order[:5], order[5:]
    for liar, other, told in zip(liars, liars[::-1], lies, strict=True):
        c.needs_liar(liar, "--lies", told, "--accomplice", other)
    c.open()
    ledgers = play_until_the_disaster(c, honest, liars)
    first = restore(c, honest, liars, [honest[4], *liars, *honest[:2]] if do_liars_sign else honest[::-1])

    for name, [computer] in ledgers.computers.items():
        new = Firm(c, name, f"{name}-new", f"{name}/firm.key")
        c.expect("P152", new.insist("recover"), f"{name} cannot recover after a restore")
        c.expect("P152", new.insist("statement", "--run", KEPT), f"the kept statement of {name} is gone")
        if name != ABSENT:
            times = [computer.watch().text.count('"kept_through"') for _ in range(2)]
            c.expect("P153", times == [1, 0], f"{name} was told of the restore {times} times")
            computer.insist("confirm", "--all")
    for night in range(2):
        ledgers.trade(4)
        for name in AWARE + UNAWARE:
            if night and name in UNAWARE:
                book_notices(c, ledgers, name)
            run = ledgers.save(ledgers.computers[name][0])
            c.expect("P150", run == first + night, f"a book is for run {run}, and the first is {first}")
        time.sleep(max(0, 60 * (first + night) - time.time()))
        c.night("P16 P73 P148", seconds=600)
        for name in AWARE + UNAWARE:
            ledgers.fetch(name, c.closed)
        set_off = {number for name in AWARE + UNAWARE for number in ledgers.shown[name][c.closed]}
        c.expect("P148", set_off, f"run {c.closed} has set off nothing")
        revived = [it for it in ledgers.bills if it.number in set_off and ABSENT in (it.debtor, it.creditor)]
        c.expect("P151", not revived, f"a book of the backup was in run {c.closed}: {revived}")
        for name in AWARE:
            for request in ledgers.requests[name][-3:]:
                ledgers.pay(ledgers.computers[name][0], request)
        for thread in ledgers.at_work(acts=2, names=AWARE):
            thread.join()


@scene("restores", minutes=8)
def a_restore_while_two_liars_keep_the_lost_history(c: Cooperative) -> None:
    play_a_restore(c, ["replayer,poisoner,misleader", "replayer,forger,equivocator"], do_liars_sign=False)


@scene("restores", minutes=8)
def a_restore_that_two_liars_sign(c: Cooperative) -> None:
    play_a_restore(c, ["poisoner,false-receipts", "poisoner,replayer,wrong-shares"], do_liars_sign=True)


@scene("restores", minutes=4)
def two_signers_of_a_restore_never_start(c: Cooperative) -> None:
    """It then takes all five others, of whom three have signed already."""
    c.open()
    a, b = c.enrol("A", "B")
    debts = c.owe([("A", "B", 41, 100_000), ("B", "A", 900, 30_000)])
    a.save(debts)
    b.save(debts)
    c.night()
    order = c.random.sample(ALL, 7)
    honest = order[2:]
    back_up(c, honest[0])
    c.kill(*ALL)
    for server in ALL:
        shutil.rmtree(f"server-{server}/data")
    for signers, proposal in (order[:5], "first.json"), (honest, "second.json"):
        c.kill(*honest)
        for server in signers:
            answer = sign(c, server, honest[0], proposal=proposal)
            c.require("P148", answer, f"operator {server} cannot sign {proposal}: {answer.text[-300:]}")
        for server in honest:
            c.require("P148", operate(c, "restore", server, "--proposal", proposal), f"operator {server} cannot finish {proposal}")
        c.start(*honest)
        if c.serves(honest, 30 if signers != honest else PATIENCE_S):
            break
        c.record.add("figures", stuck=c.summary())
    c.require("P148", c.serves(honest, 0), f"five honest operators have signed: {c.summary()}")
    c.expect("P152", b.set_off(1, 41) == 30_000, "the kept statement is gone")
    b.save(debts, "--booked-through", 0, rows="P148")


@scene("restores", minutes=2)
def all_seven_are_put_back_from_old_copies(c: Cooperative) -> None:
    c.open()
    a, b = c.enrol("A", "B")
    debts = [("A", "B", 41, 100_000), ("B", "A", 900, 30_000)]
    a.save(debts)
    c.kill(*ALL)
    for server in ALL:
        subprocess.check_call(["cp", "-a", f"server-{server}/data", f"server-{server}/old"])
    c.start(*ALL)
    a.save([*debts, ("A", "B", 42, 5_000)])
    a.insist("withdraw", "--counterparty", "B", "--number", 41)
    c.kill(*ALL)
    c.record.add("put_back")
    for server in ALL:
        shutil.rmtree(f"server-{server}/data")
        os.rename(f"server-{server}/old", f"server-{server}/data")
    c.start(*ALL)
    c.need(c.serves())
    for command in ["send", a.export(debts)], ["pay", "--counterparty", "B", "--number", 41], ["statement", "--run", 1]:
        c.expect("P154", "servers_restored" in a.insist(*command).text, f"`{command[0]}` does not warn of old copies")
    c.require("P154", a.insist("accept-restore"), "`accept-restore` fails")
    time.sleep(1.1)
    a.save([*debts, ("A", "B", 43, 7_000)], rows="P154")
    b.save([*debts, ("A", "B", 43, 7_000)])
    c.night()
    c.expect("P111 P154", not b.set_off(1, 41), "a withdrawal was lost with the servers' disks")
