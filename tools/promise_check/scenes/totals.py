"""What the auditor and a firm's ledger are told of a night whose figures are known."""
import re
from decimal import Decimal
from xml.etree import ElementTree

from ..cooperative import Cooperative, read
from . import scene


def cents_in_camt(path: str) -> list[int]:
    signs = {"CRDT": 100, "DBIT": -100}
    entries = ElementTree.parse(path).findall(".//{*}Ntry")
    return sorted(int(Decimal(it.findtext("{*}Amt", "")) * signs[it.findtext("{*}CdtDbtInd", "")]) for it in entries)


def cents_in_ofx(path: str) -> list[int]:
    return sorted(int(Decimal(it) * 100) for it in re.findall(r"<TRNAMT>([-+.\d]+)", read(path)))


def totals_for_the_auditor_and_the_ledger(c: Cooperative) -> None:
    """Beside a ring, one invoice is disputed, and one is listed by its creditor alone. The books stand for two runs."""
    c.open(is_audited=True, edit=lambda charter: charter.replace("gives_reasons =", "audits_matching = true\ngives_reasons =", 1))
    firms = c.enrol("A", "B", "C")
    ring = c.owe([("A", "B", 1, 6001), ("A", "B", 2, 4002), ("B", "C", 3, 20_000), ("C", "A", 4, 30_000)])
    unmatched = {"A": [("A", "C", 5, 700)], "B": [("C", "B", 6, 90)], "C": [("A", "C", 5, 701)]}
    with c.storm(firms=0):
        for firm in firms:
            firm.save(ring + unmatched[firm.id])
        c.night()
        c.night()

    for run, total, rows, cents in (1, 30_009, 8, 120_006), (2, 0, 4, 59_988):
        true = {"total_cents": total, "matched_rows": rows, "matched_cents": cents,
                "sent_rows": rows + 3, "sent_cents": cents + 1491}
        told = c.run("--json", "charter", "audit", "--charter", "charter.toml", "--key", "auditor.key", "--run", run)
        c.expect("P40 P125", {it: told.value.get(it) for it in true} == true, f"{true} is told as {told.text}")

    # Each statement ends with a line over nothing.
    entries = {"A": [-6001, -4002, 0, 10_003], "B": [-10_003, 0, 4002, 6001], "C": [-10_003, 0, 10_003]}
    for firm in firms:
        for path, cents_in in (f"{firm.id}.xml", cents_in_camt), (f"{firm.id}.ofx", cents_in_ofx):
            c.require("P126", firm.insist("statement", "--run", 1, "--out", path), f"{path} is not written")
            c.expect("P126", cents_in(path) == entries[firm.id], f"{path} has the entries {cents_in(path)}")
            c.expect("P136", re.findall("(End of )?Gridlock run 1", read(path))[-1], f"{path} has no closing line")


scene("totals", minutes=2)(totals_for_the_auditor_and_the_ledger)
