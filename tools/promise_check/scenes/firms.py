"""What firms do, and what is done to them. A command may refuse, ask or hold an invoice back: only the outcome is judged."""
import contextlib
import datetime
import glob
import json
import os
import re
import shutil
import struct
import subprocess
import time
import urllib.request

from .. import files
from ..cooperative import ALL, Firm, read, wait, with_limits, write
from . import scene
from .outsiders import with_members

BAKER, MILLER, SUPPLIER = "DE526003832", "SI15012557", "DE136695976"
CIRCLE = [("A", "B", 1, 10000), ("B", "A", 2, 7000)]


def length_at_servers(c, saved):
    """That of a book's record in their journals. The firm's own copy has no padding."""
    key, lengths = rb"book/.{1,16}" + re.escape(bytes.fromhex(saved["book"])), set()
    for path in glob.glob("server-?/data/books/**/*.jnl", recursive=True):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:  # A disk may just have been lost.
            journal = file.read()
            if found := re.search(key, journal, re.DOTALL):
                # A long value's entry has a version, the variant, an id of 16 bytes, and its length as a varint.
                key_bytes, entry_bytes = struct.unpack_from("<HI", journal, found.start() - 10)
                entry = journal[found.end():found.end() + entry_bytes]
                c.need(key_bytes == len(found[0]) and len(entry) > 19 and entry[1] == 1, "the journal has another format")
                lengths.add(sum((byte & 127) << 7 * place for place, byte in enumerate(entry[18:])))
    c.need(len(lengths) == 1, f"servers hold one book with the lengths {lengths}")
    c.record.add("figures", book=saved["book"], bytes=min(lengths))
    return min(lengths)


def pair(debts, a, b):
    names = {"A": a.id, "B": b.id}
    return [(names[debtor], names[creditor], *rest) for debtor, creditor, *rest in debts]


def fetch_all(c, firms):
    """The judge sees only what firms were shown, so a statement that nobody gets would pass."""
    for firm in firms:
        for run in range(1, c.closed + 1):
            firm.statement(run)


def view_of_book(firm):
    """What `status` says of the firm's own book, whatever its words are."""
    answer = firm.insist("status")
    return answer.exit, {key: it for key, it in answer.value.items() if key not in ("cooperative", "statements", "modes")}


@scene("watch", minutes=2)
def payments_that_equal_a_setoff(c):
    """Nobody has booked run 1 when the payments are made. Each case is what is open, and then what is unpaid."""
    cases = [([("A", "B", 1, 7000), ("B", "A", 2, 10000)], [("A", "B", 1, 0), ("B", "A", 2, 8000), ("A", "B", 3, 9000)]),
             ([("A", "B", 1, 100000), ("B", "A", 2, 50000)],
              [("A", "B", 1, 50000), ("B", "A", 2, 50000), ("B", "A", 3, 80000)])]
    c.open()
    firms = c.enrol("A", "B", "C", "D")
    with c.storm():
        for night in 0, 1:
            debts = c.owe([it for n, case in enumerate(cases) for it in pair(case[night], *firms[2 * n:2 * n + 2])])
            for firm in firms:
                looked = firm.watch(firm.export([it for it in debts if it[3]]))
                c.expect("P46 P49", looked.saved, f"`watch` saved nothing for {firm.id}: {looked.text[-300:]}")
            c.night()
    fetch_all(c, firms)


@scene("corrected-invoices", minutes=2)
def corrected_e_invoices(c):
    c.open()
    firms = c.enrol(BAKER, MILLER)
    with c.storm():
        for number in 41, 42, 43:
            write(f"inbox/{number}.xml", files.ubl(number, "2027-01-02", 380, MILLER, BAKER, "1000.00"))
        write("inbox/7.xml", files.ubl(7, "2027-01-02", 380, BAKER, MILLER, "9000.00"))
        c.owe([(BAKER, MILLER, number, 100000) for number in (41, 42, 43)])
        for firm in firms:
            c.need(firm.insist("send", "inbox"))
        c.night()
        c.need(firms[0].set_off(1, 41) == 100000, "run 1 did not set off invoice 41")
        write("inbox/41-K.xml", files.ubl("41-K", "2027-01-05", 384, MILLER, BAKER, "900.00", corrects=41))
        write("inbox/42-K.xml", files.ubl(42, "2027-01-05", 384, MILLER, BAKER, "900.00", corrects=42))
        c.owe([(BAKER, MILLER, 41, 90000)], other_numbers=["41-K"])
        c.owe([(BAKER, MILLER, 42, 90000)])
        for firm in firms:
            firm.insist("send", "inbox") or firm.insist("send", "inbox", "--booked-through", 0)
        c.night()
    fetch_all(c, firms)


@scene("old-folders")
def restored_folder_and_second_computer(c):
    c.open()
    a, b, office, d = c.enrol("A", "B", "C", "D")
    with c.storm():
        paid, new, claim = ("A", "B", 1, 10000), ("A", "B", 3, 3000), ("B", "A", 2, 50000)
        b.save([paid, new, claim])
        a.save([paid, claim])
        in_step = view_of_book(a)
        shutil.copytree("A", "backup")
        a.save([new, claim])
        shutil.rmtree("A")
        os.rename("backup", "A")
        c.expect("P21", view_of_book(a) != in_step, "`status` in a restored folder shows its old list as the saved book")
        a.send([("A", "B", 4, 100)], "--add")

        debts = [("C", "D", 1, 50000), ("C", "D", 2, 7000), ("D", "C", 3, 90000)]
        office.save(debts)
        d.save(debts)
        laptop = Firm(c, "C", "laptop", key="C/firm.key")
        c.expect("P51", laptop.insist("recover"), "a second computer cannot recover with the key")
        c.need(office.insist("withdraw", "--counterparty", "D", "--number", 1))
        has_withdrawn = laptop.insist("withdraw", "--counterparty", "D", "--number", 2)
        c.night()
        c.expect("P48", not b.set_off(1, 1), "a restored folder brought back a paid invoice, which was set off")
        c.expect("P2 P20", b.set_off(1, 3) == 3000, "`send --add` in a restored folder dropped a saved invoice")
        c.expect("P48", not d.set_off(1, 1), "a second computer brought back a withdrawn invoice, which was set off")
        c.expect("P48", not (has_withdrawn and d.set_off(1, 2)), "an invoice that the laptop withdrew was set off")


@scene("stolen-keys", minutes=2)
def stolen_key(c):
    c.open()
    a, b, accomplice = c.enrol("A", "B", "M")
    with c.storm():
        a.save(CIRCLE)
        b.save(CIRCLE)
        in_step = view_of_book(a)
        thief, forged = Firm(c, "A", "thief", key="A/firm.key"), [("A", "M", 8, 500), ("M", "A", 9, 500)]
        thief.insist("recover")
        thief.save(forged)
        accomplice.save(forged)
        c.expect("P21", view_of_book(a) != in_step, "`status` shows the firm's list as saved, and a thief has replaced it")
        c.need(c.operators("refresh"))
        c.night("P67")
        heir = Firm(c, "A", "heir")
        c.need(c.operators("replace-key", "--id", "A", "--firm-key", heir.key))
        c.firms.remove(a)
        c.firms.append(heir)
        c.expect("P58", not thief("send", thief.export(forged[:1]), "--booked-through", 0).saved, "a replaced key saved a book")
        c.expect("P59", heir.insist("recover"), "the new key cannot recover after a refresh")
        c.expect("P59", heir.set_off(1, 8) == 500, "the new key is not shown the thief's setoff")
        told = heir.send(CIRCLE, "--booked-through", 1)
        c.require("P59", told.saved, f"the new key saves no book: {told.text[-250:]}")
        c.expect("P59", "pay day" in told.stderr, "the new key is not told what the thief may have dropped")
        doubts = [it["code"] for it in told.saved["held_back"]]
        c.expect("P111", doubts == ["missing_marks"] * 2, f"with a book lost that may have withdrawn them, bills are held back as {doubts}")
        c.expect("P46 P59", heir.insist("confirm", "--all"), "the new key cannot put its invoices back")
        heir.save(CIRCLE, "--booked-through", 1, rows="P59")
        c.night()
        c.expect("P59", heir.set_off(2, 1) == 7000, "the new key's book did not take part")


@scene("stolen-keys", minutes=4)
def thief_sends_a_false_escrow(c):
    c.need(os.path.exists(c.options.thief), "there is no program `thief`")
    c.open()
    a, b = c.enrol("A", "B")
    a.save(CIRCLE)
    b.save(CIRCLE)
    c.need(subprocess.run([c.options.thief, a.folder]).returncode == 0, "the thief's book was not saved")
    c.record.add("fault", what="a thief's book")
    c.need(c.operators("refresh"))
    c.night("P67")
    c.need(wait(lambda: all(it["has_erased_old_seeds"] for it in c.status().values()), 90), "the seeds are not erased")
    c.firms = [b, heir := Firm(c, "A", "heir")]
    c.need(c.operators("replace-key", "--id", "A", "--firm-key", heir.key))
    heir("recover")
    is_ended = heir("withdraw", "--all") or heir("send", heir.export([("A", "B", 9, 100)]), "--booked-through", 1)
    c.expect("P59", is_ended, f"after a thief's book, the new key can save none: {is_ended.text[-200:]}")


@scene("taking-part", minutes=2)
def pay_days_reasons_and_secrets(c):
    c.open(edit=lambda charter: with_members(charter).replace("gives_reasons = false", "gives_reasons = true"))
    a, b, silent = c.enrol("A", "B", "S")
    with c.storm():
        number, amount = "QX7Z4471902", 918_273_645
        agreed = [("A", "B", number, amount), ("A", "B", 2, 500), ("B", "A", 3, 10**10)]
        for firm in a, b:
            c.need(firm("choose", "--tell-partners", "yes", "--drop-out-days", 7))
        a.save([*agreed, ("A", "B", 4, 100), ("A", "B", "INV-005", 700), ("A", "S", 6, 100), ("A", "B", 7, 900)])
        b.save([*agreed, ("A", "B", 4, 101), ("A", "B", 5, 700)])
        silent.save([("A", "S", 6, 200)])
        c.need(a.insist("pay-day", "--counterparty", "B", "--number", 2, datetime.date.today() + datetime.timedelta(3)))
        c.night()
    c.expect("P47", not b.set_off(1, 2), "an invoice was set off after its last day")
    c.expect("P28", b.set_off(1, 5) == 700, "two spellings of a number do not match")
    reasons = {it["number"]: it.get("reason") for it in a.statement(1)["invoices"]}
    true = {number: "matched", "2": "dropped_out", "4": "amount_differs", "6": "not_found", "7": "not_found"}
    c.expect("P41", true.items() <= reasons.items(), f"the reasons are {reasons}")
    c.expect("P10", {it["counterparty"] for it in silent.statement(1)["invoices"]} == {"A"}, "a firm is shown others' lines")

    c.need(a("list-for", "--counterparty", "S", "--out", "list.json"))
    c.expect("P100", number not in read("list.json"), "a partner's list has an invoice with another firm")
    c.expect("P100", len(silent("compare", "list.json").value.get("amount_differs", [])) == 1, "a difference is not found")
    outsiders = [it["line"] for it in a("check", a.export([("A", "B", 1, 1), ("A", "S", 1, 1), ("A", "X", 1, 1)])).value["findings"]
                 if it["code"] == "partner_not_enrolled"]
    c.expect("P54", outsiders == [4], f"the lines {outsiders} are said to name no member")

    secrets = [number.encode(), str(amount).encode(), amount.to_bytes(5, "little"), amount.to_bytes(5, "big")]
    shown = "".join(map(c.log, ALL)) + c.run("--json", "status", "--charter", "charter.toml").text
    c.expect("P84", not any(it in shown.encode() for it in secrets), "a log or the status has an invoice's number or amount")
    c.kill(*ALL)
    for path in filter(os.path.isfile, glob.glob("server-?/data/**", recursive=True)):
        contents = open(path, "rb").read()
        c.expect("P12", not any(it in contents for it in secrets), f"{path} has an invoice's number or amount in the clear")


@scene("watch", minutes=2)
def watch_with_a_gap_in_the_statements(c):
    c.open()
    a, b = c.enrol("A", "B")
    first, second = [("A", "B", 1, 7000), ("B", "A", 2, 7000)], [("A", "B", 3, 500), ("B", "A", 4, 500)]

    def save_as_new_debts(firm):
        """The first ones are still listed, so these cannot bill them anew."""
        firm.save(first + second, "--booked-through", 0)

    a.save(first)
    b.save(first)
    c.close()
    save_as_new_debts(a)
    c.need(not glob.glob("A/statements/*"), "run 1 was too quick")
    c.published(servers=7)
    time.sleep(3)
    older = glob.glob("server-7/data/runs/blobs/*")
    save_as_new_debts(b)
    c.night(servers=7)
    c.need(b.set_off(2, 3) == 500, "run 2 did not set off the new debts")
    time.sleep(3)
    c.kill(*ALL[:6])
    for path in filter(os.path.exists, older):  # It lacks the older result, as a server that is copying does.
        os.remove(path)
    looks = [a("watch", "--once")]
    c.record.add("figures", kept_after_the_first_look=sorted(glob.glob("A/statements/*")))
    c.start(*ALL)
    c.need(c.serves(ALL[:6]), "the servers did not come back")
    looks += [a.watch(), a.watch()]
    told = [it["payables"]["setoff_cents"] for look in looks for it in look.events("setoff")]
    c.expect("P44 P50", sum(told) == 7500, f"`watch` told of {told} cents, and 7000 and 500 were set off")


@scene("old-folders", minutes=2)
def recovery_after_statements_are_erased(c):
    c.open(statement_retention_runs=1)
    a, b = c.enrol("A", "B")
    with c.storm():
        debts = c.owe([("A", "B", 1, 7000), ("B", "A", 2, 10000)])
        a.save(debts)
        b.save(debts)
        c.night()
        a.statement(1)
        a.save(debts[1:], "--booked-through", 0)
        c.night()
        c.firms = [Firm(c, "A", "recovered", key="A/firm.key")]
        c.expect("P51", c.firms[0].insist("recover"), "a firm cannot recover with its key")
        shown = c.firms[0]("statement", "--run", 1)
        sides = {shown.value[side]["setoff_cents"] for side in ("payables", "receivables")} if shown else {7000}
        c.expect("P44 P51", sides == {7000} or shown.value.get("incomplete"), "a one-sided sum is shown as whole")


@scene("notices")
def notice_after_a_refresh(c):
    c.open()
    a, b = c.enrol("A", "B")
    a.save(CIRCLE)
    b.save(CIRCLE)
    c.close()
    a.save([*CIRCLE, ("A", "B", 3, 500)], "--booked-through", 0)
    c.published()
    c.expect("P53", b("notice", "--run", 1, "--counterparty", "A", "--out", "notice.txt"), "there is no notice")
    c.expect("P53", a("verify-notice", "--charter", "charter.toml", "notice.txt"), "a true notice is refused")
    altered = write("altered.txt", read("notice.txt").replace("70.00", "90.00"))
    c.expect("P53", not a("verify-notice", "--charter", "charter.toml", altered), "an altered notice passes")
    c.need(c.operators("refresh"))
    c.night("P67")
    c.expect("P53 P67", a("notice", "--run", 1, "--counterparty", "B", "--out", "late.txt"),
             "a firm that was away over a refresh can give no notice")


@scene("telling-firms")
def expiry_suspension_and_abandonment(c):
    c.open(book_expiry_runs=1)
    a, b, suspended = c.enrol("A", "B", "S")
    debts = [*CIRCLE, ("S", "B", 5, 900), ("B", "S", 6, 900)]
    a.save(debts)
    standing = view_of_book(a)
    c.close()
    c.need(c.operators("abandon", "--run", 1))
    told = a("statement", "--run", 1).text + a("status").text + a.watch().text
    c.expect("P70", "abandon" in told.lower(), "nothing tells a firm that its run was abandoned")
    b.save(debts)
    c.need(c.operators("suspend", "--id", "S"))
    suspended.save(debts)
    c.expect("P60", suspended("status").value.get("is_suspended"), "`status` does not tell of a suspension")
    c.night()
    c.expect("P23 P69", b.set_off(2, 1) == 7000, "a book did not stay for the run after an abandoned one")
    c.expect("P60", not b.set_off(2, 5), "a suspended firm had a setoff")
    c.expect("P23", view_of_book(a) != standing, "`status` says the same of an expired book as of one that stands")
    c.need(c.operators("readmit", "--id", "S"))
    suspended.save(debts, "--booked-through", 2)
    b.save(debts[2:], "--booked-through", 2)
    c.night()
    c.expect("P61", b.set_off(3, 5) == 900, "a readmitted firm had no setoff")

    c.expect("P52", b("verify"), "`verify` fails on a folder that only Gridlock has written")
    for kind in "attestations", "receipts", "statements", "books":
        for path in sorted(glob.glob(f"B/{kind}/*"))[-1:]:
            whole = open(path, "rb").read()
            write(path, whole[:len(whole) // 2])
            c.expect("P52", not b("verify"), f"`verify` passes a ruined file among the {kind}")
            write(path, whole)


@scene("amendments")
def amended_expiry(c):
    c.open()
    a, b = c.enrol("A", "B")
    a.save(CIRCLE)
    c.night()
    founding = write("founding.toml", read("charter.toml"))
    c.need(c.amend(lambda charter: with_limits(charter, {"book_expiry_runs": 1})))
    c.night()
    b.save(CIRCLE, rows="P63")
    c.night()
    c.expect("P62", not b.set_off(3, 1), "the amended charter gives a book one run, and one took part in its third")
    b("renew-charter", founding)
    c.expect("P97", "book_expiry_runs = 1\n" in read("B/charter.toml"), "`renew-charter` took an older charter")


@scene("order")
def longest_overdue_of_65(c):
    c.open()
    firms = c.enrol("A", "B", "C")
    day = datetime.date(2026, 12, 31)
    debts = [("A", creditor, n, 10000, str(day - datetime.timedelta(n)))
             for creditor, count in (("B", 64), ("C", 65)) for n in range(1, count + 1)]
    for firm in firms:
        firm.save([*debts, ("B", "A", 999, 10000), ("C", "A", 999, 10000)])
    c.night()
    for firm, oldest in zip(firms[1:], (64, 65)):
        c.expect("P38", firm.set_off(1, oldest), f"of {oldest} invoices, the longest overdue was not set off first")


@scene("hostile-files", minutes=2)
def files_that_hang_the_importer(c):
    c.open()
    a, b = c.enrol(BAKER, MILLER)
    hostile = {"page tree.pdf": files.page_tree(), "leaves.pdf": files.page_tree("leaves"),
               "lengths.pdf": files.length_chain(), "xref.pdf": files.xref_entries(),
               "strings.xlsx": files.xlsx_shared(), "sheets.xlsx": files.xlsx_sheets()}
    for name, contents in hostile.items():
        checked = a("check", write(name, contents), prefix=["prlimit", "--data=1500000000", "--cpu=20"])
        c.expect("P86", checked.exit in (0, 1), f"{name} ({len(contents)} bytes) takes over 20 s or 1.5 GB")

    write("inbox/1.xml", files.ubl(1, "2027-01-02", 380, MILLER, BAKER, "500.00"))
    write("inbox/2.xml", files.ubl(2, "2027-01-02", 380, BAKER, MILLER, "500.00"))
    c.need(b("send", "inbox"))
    with open("events", "w") as events:
        watch = subprocess.Popen([c.options.gridlock, "--json", "firm", "--dir", a.folder, "watch", "inbox", "--every", "2",
                                  "--notify", "cat >>mail"], stdout=events)
    c.need(wait(lambda: '"saved"' in read("events"), 60), "`watch` saved nothing")
    write("inbox/3.pdf", files.page_tree())
    os.remove("inbox/1.xml")
    has_told = wait(lambda: os.path.exists("mail") or read("events").count('"event":"saved"') > 1, 45)
    c.expect("P49 P50", has_told, "after a supplier's PDF, `watch` neither sends nor tells of a problem")
    watch.kill()
    watch.wait()

    write("lines/1.xml", files.ubl(1, "2027-01-02", 380, MILLER, BAKER, "x\n~! id\n."))
    a("watch", "lines", "--once", "--notify", "cat >notified")
    notified = read("notified") if os.path.exists("notified") else ""
    c.expect("P86", not re.search("(?m)^~! id", notified), "a supplier wrote whole lines of the input of `--notify`")


@scene("hostile-files")
def supplier_rewrites_the_contacts(c):
    c.open()
    [a] = c.enrol(BAKER)
    c.need(a("contact", "Eifel Mill", MILLER))
    page = subprocess.Popen([c.options.gridlock, "--json", "firm", "--dir", a.folder, "ui"], stdout=subprocess.PIPE)
    link = json.loads(page.stdout.readline())["link"]
    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    headers = {"Origin": "/".join(link.split("/")[:3])}
    dropped = {"invoice.pdf": files.contacts("Eifel Mill", SUPPLIER), "invoice.csv": f"VatId,Name\n{SUPPLIER},Eifel Mill\n".encode()}
    for name, contents in dropped.items():
        try:
            browser.open(urllib.request.Request(f"{link}api/file?name={name}", contents, headers, method="PUT"))
        except urllib.error.HTTPError as refusal:
            c.need(refusal.code not in (403, 404, 405), "the page's requests have changed")
    page.kill()
    page.wait()
    c.expect("P86", SUPPLIER not in a("contact").text, "a supplier's file, dropped on the page, changed a contact's id")


@scene("imports")
def doubtful_files(c):
    c.open()
    a, _ = c.enrol(BAKER, MILLER)
    c.need(a("contact", "Mill", MILLER))

    def check(what, is_wrong, *arguments):
        checked = a("check", *arguments).value
        has_asked = any(it["severity"] in ("error", "warning") for it in checked.get("findings", []))
        c.expect("P56", has_asked or not is_wrong(checked.get("invoices", [])), f"without a word, {what}")

    def einvoice(name, number, day, kind, amount, **more):
        return write(name, files.ubl(number, day, kind, MILLER, BAKER, amount, **more))

    def has(field, value):
        return lambda rows: any(row[field] == value for row in rows)

    c.need(a("check", einvoice("invoice.xml", 42, "2027-01-01", 380, "1000.00")).value.get("invoices"), "nothing is read")
    check("an invoice that was credited in full is sent", bool, "invoice.xml",
          einvoice("credit.xml", 43, "2027-01-03", 381, "900.00", corrects=42),
          einvoice("fix.xml", 42, "2027-01-02", 384, "900.00", corrects=42))
    check("a bill is a receivable", lambda rows: any(it["number"] == "2" and it["side"] == "Receivable" for it in rows),
          "--receivables", write("mixed.csv", "Date,Transaction Type,Num,Name,Open Balance\n"
                                 "01/20/2027,Invoice,1,Mill,100.00\n01/20/2027,Bill,2,Mill,200.00\n"))
    check("04/02/2027 is guessed to be 2 April", has("due", "2027-04-02"),
          write("british.csv", "A/P Aging Detail\nDate,Transaction Type,Num,Vendor,Due Date,Open Balance\n"
                "05/01/2027,Bill,2,Mill,04/02/2027,200.00\n"))
    check("2027-02-01Z is no due date", has("due", ""),
          einvoice("zone.xml", 42, "2027-01-02", 380, "10.00", more="<cbc:DueDate>2027-02-01Z</cbc:DueDate>"))
    check("a comment cuts 1000.00 to 1.00", has("amount_cents", 100), einvoice("cut.xml", 42, "2027-01-02", 380, "1<!---->000.00"))
    c.need(a("columns", "--name", "Supplier", "--number", "Ref", "--amount", "Outstanding"))
    check("forints are euros", bool, "--payables",
          write("forints.csv", "Supplier,Ref,Outstanding,Currency\nMill,1,100000.00,HUF\n"))
    check("119.595 in a workbook is 119,595.00", has("amount_cents", 11959500), write("part.xlsx", files.xlsx_fraction(MILLER)))
    check("1,250.00 is 1.00", has("amount_cents", 100), "--payables",
          write("unquoted.csv", "Supplier,Ref,Outstanding,Note\nMill,1,1,250.00,\n"))
    check("SUMMER-12 is a row of sums", lambda rows: len(rows) == 1, "--payables",
          write("summer.csv", "Ref,Supplier,Outstanding\nSUMMER-12,Mill,1000.00\n13,Mill,5.00\n"))
    check("a wrong Summe passes", bool, "--payables",
          write("summe.csv", "Ref;Supplier;Outstanding\n13;Mill;5,00\nSumme;;9.999,00\n"))


@scene("altered-files")
def one_flipped_bit_in_a_firms_folder(c):
    c.open()
    a, b = c.enrol("A", "B")
    a.save(CIRCLE)
    b.save(CIRCLE)
    c.night(servers=7)
    true = a.statement(1)
    c.need(a.insist("notice", "--run", 1, "--counterparty", "B", "--out", "notice.txt"))
    c.require("P52", a("verify"), "`verify` fails on a folder that only Gridlock has written")
    for kind in "attestations", "receipts", "statements", "books":
        for path in c.need(sorted(glob.glob(f"A/{kind}/*")), f"there are no {kind}"):
            whole = open(path, "rb").read()
            for place in {*range(0, min(400, len(whole)), 16), len(whole) - 1, *c.random.sample(range(len(whole)), 25)}:
                write(path, whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1:])
                what = f"with a bit flipped in byte {place} of the {len(whole)} of {path}"
                c.expect("P52", not a("verify"), f"`verify` passes {what}")
                if kind in ("statements", "books"):
                    shown = a("statement", "--run", 1)
                    c.expect("P45 P92", not shown or shown.value == true, f"another statement is shown {what}")
            write(path, whole)


@scene("order")
def longest_overdue_of_200(c):
    c.open()
    firms = c.enrol("A", "B")
    day, ages = datetime.date(2026, 12, 31), c.random.sample(range(200), 200)
    debts = [("A", "B", n, 10000, str(day - datetime.timedelta(age))) for n, age in enumerate(ages, 1)]
    for firm in firms:
        firm.save([*debts, ("B", "A", 999, 1_305_000)])
    c.night()
    shown = {it["number"]: it["setoff_cents"] for it in firms[0].statement(1)["invoices"]}
    for n, age in enumerate(ages, 1):
        true = min(10000, max(0, 1_305_000 - 10000 * (199 - age)))
        c.expect("P38", shown[str(n)] == true, f"the invoice that is {200 - age}th in age had {shown[str(n)]} cents, and not {true}")


@scene("old-folders")
def whole_exports_from_older_folders(c):
    """Nobody confirms anything. Afterwards an abandoned run is followed by a published one, and `watch` first looks then."""
    c.open()
    office, b = c.enrol("A", "B")
    paid, kept, added, new, gone, claim = *(("A", "B", n, 1000 * n) for n in range(1, 6)), ("B", "A", 9, 90000)
    b.save([paid, kept, added, new, gone, claim])
    b.watch()
    office.save([paid, kept, claim])
    laptop = Firm(c, "A", "laptop", key="A/firm.key")
    c.expect("P51", laptop.insist("recover"), "a second computer cannot recover with the key")
    # An export that is written after the other computer's book, and lacks its invoice, says that this is paid.
    laptop.save([gone], "--add")
    told = office.insist("send", office.export([paid, kept, claim]))
    c.require("P200", told.saved, "a folder that lacks the newest book saves none")
    is_told = told.value["was_from_elsewhere"] and [it["number"] for it in told.value["changes"]["dropped"]] == ["5"]
    c.expect("P2 P200", is_told, "the firm is not told that its export dropped what another computer had added")
    # One that was written before says nothing of it.
    stale = office.export([paid, kept, new, claim])
    time.sleep(1)
    laptop.save([added], "--add")
    office.insist("send", stale)
    c.need(laptop.insist("recover") and laptop.insist("withdraw", "--counterparty", "B", "--number", 1))
    Firm(c, "A", "fresh", key="A/firm.key").send([paid, kept, added, new, gone, claim])
    c.close()
    c.need(c.operators("abandon", "--run", 1))
    c.night()
    c.expect("P50 P70", "abandoned" in b.watch().text, "`watch` does not tell of an abandoned run that a later one follows")
    c.expect("P2 P20", b.set_off(2, 3) == 3000, "a whole export dropped an invoice that another computer had added")
    c.expect("P20 P48", not b.set_off(2, 5), "an invoice was set off although a later export lacked it")
    c.expect("P48", not b.set_off(2, 1), "a whole export from a new folder brought back a paid invoice")


@scene("hostile-files")
def a_supplier_aims_at_pay_days_and_lengths(c):
    c.open()
    a, b = c.enrol(BAKER, MILLER)
    for number, parties in (1, (MILLER, BAKER)), (2, (BAKER, MILLER)), (3, (MILLER, BAKER)):
        write(f"inbox/{number}.xml", files.ubl(number, "2027-01-02", 380, *parties, "900.00" if number == 2 else "300.00"))
    c.need(b.insist("send", "inbox") and a("choose", "--drop-out-days", 7) and a.watch("inbox").saved, "nothing was saved")
    c.need(a.insist("pay-day", "--counterparty", MILLER, "--number", 1, datetime.date.today() + datetime.timedelta(3)))
    time.sleep(1)
    write("inbox/again.xml", files.ubl(1, "2027-01-02", 380, MILLER, BAKER, "301.00"))
    a.watch("inbox")
    os.remove("inbox/again.xml")
    c.need(a.insist("send", "inbox"))
    c.night()
    c.need(b.set_off(1, 3), "run 1 set off nothing")
    c.expect("P47", not b.set_off(1, 1), "a supplier's second file cost an invoice its pay day")

    sizes, [firm] = set(), c.enrol("K")  # One firm, since the length of its tag is in the file too.
    for length in 2, 30:
        saved = firm.save([(firm.id, MILLER, f"N{n}-{c.random.randbytes(length).hex()}", 100) for n in range(32)])
        sizes.add(length_at_servers(c, saved))
    c.expect("P90", len(sizes) == 1, f"books with short and with long numbers have {sizes} bytes")


@scene("impostors")
def an_operators_old_charter(c):
    c.open()
    os.utime("charter.toml", (time.time() - 301 * 86400,) * 2)
    c.expect("P97", not c.operators("close", "--run", 1, tries=1), "operators sign under a charter that is 301 days old")
    current, long_ago = read("charter.toml"), datetime.date.today() - datetime.timedelta(302)
    write("charter.toml", re.sub(r"(?<=in force on )\S+", str(long_ago), current))
    c.need(read("charter.toml") != current, "the charter has no date")
    c.expect("P97", not c.operators("close", "--run", 1, tries=1), "operators sign under a fresh copy of an old charter")
    joined = c.run("--json", "firm", "--dir", "A", "init", "--charter", "charter.toml", "--id", "A")
    c.expect("P97", not joined, "a firm joins under a fresh copy of an old charter")
    write("charter.toml", current)
    c.close()


@scene("taking-part", minutes=2)
def firms_that_choose_nothing(c):
    c.open()
    a, b, x, y = c.enrol("A", "B", "X", "Y")
    with c.storm():
        due = {days: str(datetime.date.today() + datetime.timedelta(days)) for days in (-20, -3, 5, 20)}
        debts = [*(("A", "B", 100 + days, 1000, day) for days, day in due.items()), ("B", "A", 9, 90000)]
        for firm in a, b:
            export = firm.export(debts)
            for age in 31 * 86400, -3600:
                os.utime(export, (time.time() - age,) * 2)
                c.expect("P116", not firm.insist("send", export).saved, f"an export that is {age} s old was saved")
            firm.save(debts)
        sizes = {}
        bills = [("X", "Y", 1, 7000), ("Y", "X", 2, 7000), *(("X", "Y", n, 100, due[5]) for n in range(10, 150))]
        for firm in x, y:
            saved = firm.save(bills)
            sizes[firm] = length_at_servers(c, saved)
        c.night()
        cleared = [days for days in due if b.set_off(1, 100 + days)]
        c.expect("P47 P114", cleared == [-20, 20], f"with nothing chosen, the bills due in {cleared} days were set off")
        for firm in x, y:  # Bill 1 was paid as well, and neither has booked the run.
            sent = firm.send([("Y", "X", 2, 7000)], "--booked-through", 0).saved
            shown = sent["refunds"]
            c.expect("P115", [it["amount_cents"] for it in shown] == [7000], f"{firm.id} is shown the refunds {shown}")
            later = length_at_servers(c, sent["saved"])
            c.expect("P117", later >= sizes[firm], f"after its bills were paid, a book of {sizes[firm]} bytes has {later}")
            # The first book's public header named no run, and was a byte shorter for that.
            whole = length_at_servers(c, firm.save(bills, "--booked-through", 0, "--as-stated"))
            c.expect("P117", later == whole, f"a book has {whole} bytes with its bills, and {later} without")
