"""Those who are not what they claim to be: lying servers that face a firm, impostors, spies and former operators."""
import datetime
import itertools
import os
import re
import shutil
import struct
import subprocess
import threading
import time

from ..cooperative import ALL, Firm, read, wait, write
from . import scene
from .servers import CIRCLE, bills, clear_the_circle, know_the_cutoff, save_a_circle, with_cutoff


def with_members(charter: str) -> str:
    return charter.replace("gives_reasons =", "hides_members = false\ngives_reasons =", 1)


def mislead(c, liars, lies):
    """The firm hears all seven, then the liars and three others, then the liars and one. It may refuse, but never err."""
    for liar, accomplice in liars, reversed(liars):
        c.needs_liar(liar, "--lies", lies, "--accomplice", accomplice)
    c.open(edit=lambda charter: with_members(with_cutoff(time.time() + 7200)(charter)))
    a, b = save_a_circle(c)
    c.enrol(*(f"M{n}" for n in range(8)))
    c.night("P16 P73")
    c.need(c.serves(), "the servers do not serve")
    honest, true = [it for it in ALL if it not in liars], next(iter(c.status().values()))
    true["next_cutoff"] = c.need(true["next_cutoff"], "there is no cutoff")["at"]
    nights = c.run("--json", "report", "--charter", "charter.toml").value.get("nights")
    c.expect("P81", nights and [(it["run"], it["firms"], it["sent"]) for it in nights] == [(1, 10, 2)], f"the manager is shown {nights}")
    shutil.copytree("A", "unaware")
    members = [("A", other, 1, 100) for other in ["B", *(f"M{n}" for n in range(8)), "X"]]

    for heard in 5, 3, 1:
        c.reachable_by_firms(*liars, *honest[:heard])
        shutil.rmtree("A")
        shutil.copytree("unaware", "A")

        def check(rows, answer, is_true, what):
            may_refuse = heard < 5 and (answer.exit is None or answer.is_unreachable)
            c.expect(rows, may_refuse or answer and is_true, f"with {heard} honest servers in reach, {what}: {answer.text[-300:]}")

        seconds = 60 if heard == 5 else 12
        shown = a("status", seconds=seconds)
        said, standing = (shown.value.get(it) or {} for it in ("cooperative", "standing"))
        for rows, field in ("P81 P101", "next_cutoff"), ("P81", "open_run"), ("P81", "published"):
            check(rows, shown, said.get(field) == true[field] or heard < 5 and said.get(field) is None, f"{field} is {said.get(field)}")
        check("P81", shown, not any(map(standing.get, ("abandoned", "has_expired", "is_suspended"))), f"the standing is {standing}")

        checked = a("check", a.export(members), seconds=seconds)
        outsiders = [it["line"] for it in checked.value.get("findings", []) if it["code"] == "partner_not_enrolled"]
        check("P54 P81", checked, outsiders == [11] or heard < 5 and not outsiders, f"the lines {outsiders} name no member")

        fetched = a("statement", "--run", 1, seconds=seconds)
        check("P42 P81", fetched, fetched.value.get("payables", {}).get("setoff_cents") == 7000, "the statement is wrong")

        again = Firm(c, "A", f"again-{heard}", key="A/firm.key")
        recovered = again("recover", seconds=seconds)
        check("P51 P81", recovered, recovered.value.get("invoices") == 2 and recovered.value["statements"] == [1], "recovery is short")

    c.firewall()
    c.expect("P53 P81", a.insist("notice", "--run", 1, "--counterparty", "B", "--out", "notice.txt"), "there is no notice")
    more = c.owe([("A", "B", 3, 900), ("B", "A", 4, 900)])
    for firm in a, b:
        c.expect("P22 P81", firm.save(CIRCLE + more, "--booked-through", 0)["run"] == 2, "a book is said to be for another run")
    c.night("P16 P73")
    c.expect("P81", b.set_off(2, 3) == 900, "a new debt is not in its run")


@scene("liars-to-firms", minutes=3)
def two_liars_tell_a_firm_the_same_story(c):
    mislead(c, (1, 4), "misleader")


@scene("liars-to-firms", minutes=3)
def two_liars_forge_answers_and_receipts(c):
    mislead(c, (2, 3), "forger,false-receipts")


@scene("impostors", minutes=2)
def spies_and_impostors(c):
    c.open(is_audited=True)
    a, b = save_a_circle(c)
    [spy] = c.enrol("S")
    clear_the_circle(c, a, "P73")
    for number, key in enumerate(["S/firm.key", "server-1/identity.key", "auditor.key"]):
        posing = Firm(c, "A", f"posing-{number}", key=key)
        for command in ["recover"], ["statement", "--run", 1], ["withdraw", "--all"]:
            c.expect("P89", not posing(*command, seconds=30), f"{key} passes for the key of another firm in `{command[0]}`")
    c.expect("P89", not spy("statement", "--run", 1), "a firm that was in no run is given a statement")

    def large_packets_of(sending):
        c.firewall(f"tcp dport {{ {', '.join(str(c.port(it)) for it in ALL)} }} ip length > 5000 counter")
        answer = sending()
        return answer, int(re.search(r"packets (\d+)", subprocess.check_output(["nft", "list", "ruleset"], text=True))[1])

    def send():
        return spy("send", spy.export(bills(spy, 200)), seconds=12)

    saved, packets = large_packets_of(send)
    c.need(saved and packets, "a book makes no large packet")
    write("in-301-days", struct.pack("q248x", 301 * 86400))
    later = ["env", f"LD_PRELOAD={c.options.out}/shim.so", "FAULTS=in-301-days"]
    c.expect("P97", not b("withdraw", "--all", prefix=later), "a firm sends under a charter that is 301 days old")

    def hear_only_each_other():
        return all(len(it["peers"]) <= 3 for it in c.status().values())

    c.kill(5, 6, 7)
    c.need(wait(hear_only_each_other, 60), "dead servers are still listed as heard from")
    # Three servers of another cooperative take their addresses.
    c.need(c.run("local", "--dir", "other", "--hosts", ",".join(map(c.host, ALL))))
    for server in 5, 6, 7:
        shutil.copy(f"server-{server}/server.toml", f"other/server-{server}")
        subprocess.Popen([c.options.gridlock, "server", "run", "--dir", f"other/server-{server}"], stderr=subprocess.DEVNULL)
    time.sleep(3)
    answering = [it for it in c.run("--json", "status", "--charter", "other/charter.toml").value.get("servers", []) if it["status"]]
    c.need(len(answering) == 3, "the impostors do not answer")
    c.expect("P95", set(c.status()) == {1, 2, 3, 4}, "`status` takes impostors for servers")
    saved, packets = large_packets_of(send)
    c.expect("P88 P95", not saved, "four servers and three impostors saved a book")
    c.expect("P95", hear_only_each_other(), "servers take impostors for peers")
    c.expect("P83", not packets, "a book left a firm although only four servers had confirmed the charter")


@scene("amendments", minutes=3)
def former_operators_and_old_proposals(c):
    c.open(edit=with_cutoff(time.time() + 7200))
    c.need(know_the_cutoff(c), "there is no cutoff")
    a, b = save_a_circle(c)

    def replace(server):
        c.need(c.run("server", "init", "--dir", f"new-{server}"))
        old, new = (re.search("[0-9a-f]{64}", read(f"{it}-{server}/operator.toml"))[0] for it in ("server", "new"))
        others = [it for it in ALL if it != server][:5]
        if not c.operators("amend", "--to", write("new.toml", read("charter.toml").replace(old, new)), signers=others, tries=1):
            return False
        c.need(c.run("charter", "update", "--charter", "charter.toml"))
        c.may_stop = True
        c.kill(server)
        os.rename(f"server-{server}", f"former-{server}")
        os.rename(f"new-{server}", f"server-{server}")
        for path in "charter.toml", f"former-{server}/server.toml", f"former-{server}/faults":
            shutil.copy(path, f"server-{server}")
        c.start(server)
        c.require("P65", c.serves(), f"after a replacement: {c.summary()}")
        return True

    def sign(proposal, key):
        code = c.run("--json", "charter", "sign", proposal, "--charter", "charter.toml").value.get("code")
        answer = c.run("--json", "charter", "sign", proposal, "--charter", "charter.toml", "--key", key, "--shown", code, seconds=60)
        c.record.add("operators", arguments=["sign", proposal, key], exit=answer.exit, got=answer.text[-600:])

    c.need(c.operators("close", "--run", 1, "--out", "close.json", signers=[1, 2, 3, 7]))
    c.require("P65", replace(7), "five operators cannot replace one")
    sign("close.json", "server-4/identity.key")
    c.expect("P66", all(it["open_run"] == 1 for it in c.status().values()), "four operators and a former one closed a run")
    clear_the_circle(c, a, "P65")
    c.require("P65", replace(6), "five operators cannot replace a second one")
    c.night("P65")
    c.expect("P66", not replace(5), "a third operator was replaced within a year")

    before = c.status()[1]["next_cutoff"]["at"]
    after = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(3)
    c.expect("P34", c.operators("reschedule", "--after", after.strftime("%Y-%m-%dT%H:%MZ")), "five operators cannot reschedule")
    shown = b.insist("status").value["cooperative"]["next_cutoff"]
    c.expect("P34 P101", shown != before and shown > after.strftime("%Y-%m-%dT%H:%M"), f"after rescheduling, the cutoff is {shown}")


@scene("enrolment", minutes=2)
def old_keys_and_members_while_firms_enrol(c):
    c.open(edit=with_members)
    [a] = c.enrol("A")
    with c.storm():
        c.need(a.insist("recover"))  # A folder that the servers have never known is told `not_enrolled`.
        second, third = Firm(c, "A", "second"), Firm(c, "A", "third")
        c.need(c.operators("replace-key", "--id", "A", "--firm-key", second.key, "--out", "old.json", signers=[1, 2]))
        shutil.copy("old.json", "kept.json")

        def complete():
            shutil.copy("kept.json", "old.json")
            return c.operators("sign", "old.json", "--id", "A", "--firm-key", second.key, signers=[3])

        c.require("P57 P58", complete(), "three operators cannot replace a key")
        second.save(bills(second, 1), rows="P58")
        c.need(c.operators("replace-key", "--id", "A", "--firm-key", third.key))
        complete()
        for firm in a, second:
            refusal = firm.send(bills(firm, 2)).value.get("error", {}).get("code")
            c.expect("P58", refusal == "wrong_key", f"a replaced key sends a book, and is told {refusal}")
        third.insist("recover")  # A new key takes only exports from after that.
        third.save(bills(third, 3), rows="P58")

        c.firms, enrolled, batches = [third], [], [[f"N{batch}X{n}" for n in range(40)] for batch in range(8)]

        def enrol():
            for names in batches:
                c.need(c.operators("enrol", "--firms", write("new.csv", "id,key,max_slots\n" + "".join(f"{it},{a.key},12\n" for it in names))))
                enrolled.extend(names)
                time.sleep(0.5)

        enrolling = threading.Thread(target=enrol, daemon=True)
        enrolling.start()
        partners = [*itertools.chain(*batches), "X"]
        third.export([("A", it, 1, 100) for it in partners])
        while enrolling.is_alive():
            before, checked = set(enrolled), third("check", "third.csv")
            outsiders = {partners[it["line"] - 2] for it in checked.value.get("findings", []) if it["code"] == "partner_not_enrolled"}
            c.expect("P54", not outsiders & before, f"the members {sorted(outsiders & before)[:5]} are called outsiders")
            c.record.add("figures", enrolled=len(before), outsiders=len(outsiders))
