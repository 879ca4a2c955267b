"""From the newest release to the checked program, by docs/upgrade.md. `tools/upgrade-from-release` builds both."""
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from ..cooperative import ALL, Answer, Cooperative, Firm, read, wait, with_limits, write
from . import scene
from .clearing import OPTIMUM
from .histories import Trade
from .restores import back_up, operate, sign
from .scale import run_at


class Upgrade:
    """A cooperative that the release has founded. Operators use the release's program until `finish`."""

    def __init__(self, c: Cooperative, **limits: int) -> None:
        self.c, self.new = c, c.options.gridlock
        self.old = os.path.join(os.path.dirname(self.new), "newest-release")
        c.need(os.path.exists(self.old), "there is no program `newest-release`")
        c.options.gridlock, c.programs = self.old, dict.fromkeys(ALL, self.old)
        c.open(**limits)

    def restart(self, server: int, program: str) -> None:
        """As a service is restarted. The next operator waits for `serving`, or for `paused` by another circuit."""
        c = self.c
        c.signal(signal.SIGTERM, server)
        c.require("P72", c.processes.pop(server).wait(60) in (0, -signal.SIGTERM), f"server {server} failed as it stopped")
        c.programs[server] = program
        c.start(server)

        def all_are_back() -> bool:
            healths = [str(it["health"]) for it in c.status().values()]
            return sum(it == "Serving" or "another circuit" in it for it in healths) == len(ALL)

        c.require("P72", wait(all_are_back, 120), f"after the restart of server {server}: {c.summary()}")
        c.record.add("figures", restarted=server, program=os.path.basename(program), servers=c.summary())

    def finish(self) -> None:
        """This release brings no new version, so the next must be refused. Any other amendment locks no firm out."""
        c = self.c
        c.require("P72", c.serves(), f"all seven are upgraded: {c.summary()}")
        c.options.gridlock = self.new
        raised = c.amend(lambda charter: re.sub(r"(?m)^version = (\d+)$", lambda it: f"version = {int(it[1]) + 1}", charter, count=1))
        c.require("P62 P72", not raised and "version" in raised.text, f"an unknown version is not refused: {raised.text[-200:]}")
        amended = c.amend(lambda charter: with_limits(charter, {"book_expiry_runs": 9}))
        c.require("P62 P72", amended, f"the charter cannot be amended: {amended.text[-200:]}")


class Economy:
    """The invoices of one run. It names every firm of a smaller one, so that no earlier book stands."""

    def __init__(self, c: Cooperative, run: int, firms: int) -> None:
        self.c, self.run, self.file, self.seed = c, run, f"economy-{run}.csv", ""
        c.need(c.run("generate", "--firms", firms, "--invoices", 6 * firms, "--seed", c.options.seed + run, "--out", self.file))
        header, *rows = read(self.file).splitlines()
        rows += [f"ring-{firm},{firm},{(firm + 1) % firms},100" for firm in range(firms)]
        write(self.file, "\n".join([header, *(f"{run}-{row}" for row in rows)]) + "\n")
        c.need(self.simulate(c.options.gridlock, "enrol"))

    def simulate(self, program: str, steps: str, *more: object) -> Answer:
        answer: Answer = self.c.run("--json", "simulate", "--charter", "charter.toml", "--invoices", self.file, "--steps", steps,
                                    *more, program=program)
        self.c.record.add("load", steps=steps, program=os.path.basename(program), exit=answer.exit, got=answer.values or answer.text)
        return answer

    def send(self, program: str, *more: object) -> None:
        """These firms keep no folder, so they are told of a run that was published meanwhile."""
        booked = self.c.last_published
        sent = self.simulate(program, "send", *(["--after-run", booked] if booked else []), *more)
        if behind := re.search(r"must account for run (\d+)", sent.text):
            sent = self.simulate(program, "send", "--after-run", behind[1], *more)
        self.c.require("P24 P72", sent, f"books of {program} are not saved: {sent.text[-250:]}")

    def fetch(self, program: str, rehearser: str) -> None:
        """Every firm has the result of the rehearsal, which a lost book would change, and OR-Tools finds it valid."""
        c, got = self.c, f"got-{self.run}-{os.path.basename(program)}.csv"
        fetched = self.simulate(program, "fetch", "--run", self.run, "--out", got)
        c.require("P8 P72", fetched, f"{program} cannot fetch run {self.run}: {fetched.text[-250:]}")
        self.seed = self.seed or fetched.value["seed"]  # Servers give only that of their latest run.
        c.need(c.run("rehearse", "--invoices", self.file, "--out", f"clear-{got}", "--seed", self.seed, program=rehearser))
        c.expect("P2 P7 P39 P72", read(got) == read(f"clear-{got}"), f"run {self.run} differs from its rehearsal")
        checked = subprocess.run([sys.executable, OPTIMUM, self.file, got], capture_output=True, text=True)
        c.require("P3 P5 P6", checked.returncode == 0, checked.stderr[-300:])
        optimum, total = map(int, checked.stdout.split())
        c.record.add("figures", run=self.run, optimum=optimum, total=total)
        c.expect("P35", total >= optimum * (1 - 1e-4), f"run {self.run} set off {total} cents of {optimum}")


@scene("rolling", minutes=8, is_slow=True)
def the_release_is_upgraded_across_a_run(c: Cooperative) -> None:
    """During each restart, 80 more firms send their only book for run 3, and all fetch run 1. Half use each program."""
    upgrade = Upgrade(c, refresh_every_runs=2)
    old, new = upgrade.old, upgrade.new
    first = Economy(c, 1, 20)
    first.send(old)
    c.night(seconds=600)
    first.fetch(old, old)
    second, third = Economy(c, 2, 200), Economy(c, 3, 560)
    second.send(old)
    c.close()
    for server in ALL:
        if server in (1, 3):
            run_at(c, 0.05 * server)
        if server == 7:
            c.require("P73", wait(lambda: "the run begins anew" in "".join(map(c.log, ALL)), 240), "run 2 does not begin anew")
        with ThreadPoolExecutor() as firms:
            tasks = []
            for part, program in (2 * server - 1, old), (2 * server, new):
                tasks.append(firms.submit(third.send, program, "--part", f"{part}/14", "--rate", 8, "--own-connections"))
                tasks.append(firms.submit(first.fetch, program, old))
            upgrade.restart(server, new)
            for task in tasks:
                task.result()
    c.published("P72 P73", seconds=600, servers=7)
    for program in old, new:
        second.fetch(program, new)
    upgrade.finish()
    c.night("P72 P73", seconds=900, servers=7)
    for program in old, new:
        first.fetch(program, old)
        third.fetch(program, new)


def back_up_and_restore(c: Cooperative) -> None:
    """By docs/back-up-and-restore.md, after the loss of all seven disks."""
    for server in ALL[:5]:
        back_up(c, server)
    c.kill(*ALL)
    for server in ALL:
        shutil.rmtree(f"server-{server}/data")
        shutil.copy("charter.toml", f"server-{server}")
    answers = [sign(c, server, server) for server in ALL[:5]]
    answers += [operate(c, "restore", server, "--proposal", "restore.json") for server in ALL]
    c.require("P148", all(answers), f"the restore fails: {[it.text[-250:] for it in answers if not it]}")
    c.start(*ALL)
    c.require("P148", c.serves(), f"after the restore: {c.summary()}")
    c.closed = answers[-1].value["first_run"] - 1


class Papers:
    """The statements and notices that firms were once shown, which no later program or server may change."""

    def __init__(self, c: Cooperative) -> None:
        self.c = c
        self.statements: dict[tuple[str, int], object] = {}
        self.notices: list[tuple[Firm, str, int]] = []

    @staticmethod
    def lines(firm: Firm, run: int) -> list[tuple[object, ...]]:
        fields = "side", "counterparty", "number", "open_cents", "setoff_cents"
        return sorted(tuple(it[field] for field in fields) for it in firm.statement(run)["invoices"])

    def keep(self, firms: list[Firm]) -> None:
        run = self.c.closed
        for firm in (it for it in firms if run in it("status").value["statements"]):
            self.statements[firm.id, run] = self.lines(firm, run)
            for partner in [it["counterparty"] for it in firm.statement(run)["invoices"] if it["setoff_cents"]][:1]:
                self.notices.append((firm, partner, run))
                self.write_notice(firm, partner, run, f"notice-{firm.id}-{run}.txt")

    def write_notice(self, firm: Firm, partner: str, run: int, path: str) -> None:
        written = firm.insist("notice", "--run", run, "--counterparty", partner, "--out", path)
        self.c.require("P53", written, f"{firm.id} gets no notice of run {run}: {written.text[-250:]}")

    def check(self, firms: list[Firm], readers: Sequence[Firm] = ()) -> None:
        """Notices are verified by the firms' own folders, or by those among `readers`."""
        by_id = {firm.id: firm for firm in firms}
        reader = by_id | {firm.id: firm for firm in readers}
        for (name, run), lines in self.statements.items():
            self.c.expect("P7 P118", self.lines(by_id[name], run) == lines, f"the statement of {name} for run {run} has changed")
        for firm, partner, run in self.notices:
            self.write_notice(by_id[firm.id], partner, run, "again.txt")
            for path in f"notice-{firm.id}-{run}.txt", "again.txt":
                verified = reader[partner]("verify-notice", path)
                self.c.expect("P53 P118", verified, f"{partner} refuses {path} of run {run}: {verified.text[-250:]}")


def on_a_new_computer(c: Cooperative, firm: Firm, place: str) -> Firm:
    recovered = Firm(c, firm.id, folder=f"{firm.id}-{place}", key=f"{firm.folder}/firm.key")
    c.expect("P51", recovered.insist("recover"), f"{firm.id} cannot recover {place}")
    return recovered


@scene("rolling", minutes=8, is_slow=True)
def folders_outlast_an_upgrade_and_a_restore(c: Cooperative) -> None:
    """Six firms trade. Two upgrade after run 2, two after run 3, and two only after the first run that follows the restore."""
    upgrade = Upgrade(c, refresh_every_runs=3)
    trade, papers = Trade(c, 6), Papers(c)
    for firm in trade.firms:
        firm.program = upgrade.old

    def night(*restarts: tuple[int, str]) -> None:
        trade.day()
        c.close()
        for server, program in restarts:
            upgrade.restart(server, program)
        c.published("P72 P73", seconds=600, servers=7)
        trade.read_statements()
        papers.keep(trade.firms)

    def upgrade_firms(firms: list[Firm]) -> None:
        for firm in firms:
            firm.program = upgrade.new
        papers.check(trade.firms)

    night()
    for server in 1, 2:
        upgrade.restart(server, upgrade.new)
    night()  # The five of the release compute it.
    upgrade_firms(trade.firms[:2])
    upgrade.restart(1, upgrade.old)  # "Up to here you can go back."
    night(*((server, upgrade.new) for server in (3, 4, 5, 6, 7, 1)))
    upgrade_firms(trade.firms[2:4])
    upgrade.finish()
    night()
    papers.check([on_a_new_computer(c, firm, "after-the-upgrade") for firm in trade.firms])
    trade.end()

    back_up_and_restore(c)
    recovered = [on_a_new_computer(c, firm, "after-the-restore") for firm in trade.firms]
    papers.check(recovered)
    papers.check(recovered, readers=trade.firms[:4])  # Those folders have not heard of the restore.
    circle = c.owe([(it.id, trade.firms[index - 1].id, f"9{index}000", 7000) for index, it in enumerate(trade.firms)])
    for firm in trade.firms:
        firm.watch()
        firm.save(circle, "--booked-through", 4)
        firm("confirm", "--all")
    c.need(wait(lambda: c.operators("close", "--run", c.closed + 1, tries=1), 240), "the first run after the restore cannot close")
    c.closed += 1
    c.published("P72 P73")
    for firm, (_, _, number, cents) in zip(trade.firms, circle, strict=True):
        c.expect("P2 P72", firm.set_off(c.closed, number) == cents, f"{firm.id} has no setoff after the restore")
    papers.keep(trade.firms)
    upgrade_firms(trade.firms[4:])
    trade.verify()
