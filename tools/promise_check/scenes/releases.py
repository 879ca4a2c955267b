"""A cooperative that the last release founded and ran."""
import os

from ..cooperative import ALL, Cooperative, Firm, read, wait
from . import scene
from .scale import equals_its_rehearsal, run_at


def servers_of_the_last_release(c: Cooperative) -> None:
    """All seven are killed in their second run, which has lost a member. They come back upgraded, two with no disk."""
    c.need(os.path.exists(c.options.last_release), "there is no program `last-release`")
    checked = c.options.gridlock

    def use(program: str) -> None:
        c.options.gridlock = program
        c.programs = dict.fromkeys(ALL, program)

    use(c.options.last_release)
    c.open()
    c.populate(12, 120)
    c.need(c.simulate("send"))
    c.close()
    c.need(c.is_published(600), "the last release did not publish")
    c.need(c.simulate("fetch", "--run", 1, "--out", "before.csv"))
    c.need(c.simulate("send", "--run", 2, "--after-run", 1))
    c.close()
    c.kill(run_at(c, 0.1)["committee"][0])
    run_at(c, 0.3)
    c.kill(*ALL)

    use(checked)
    c.wipe(3, 6)
    c.start(*ALL)
    c.require("P27 P118", c.serves(), f"after the upgrade: {c.summary()}")
    with c.storm(firms=0):
        c.published("P73 P118 P124", seconds=600)
    equals_its_rehearsal(c, "P2 P39 P124")
    c.require("P118", c.simulate("fetch", "--run", 1, "--out", "after.csv"), "the old result cannot be fetched")
    c.expect("P7 P118", read("before.csv") == read("after.csv"), "the upgrade changed a result")


def upgrade(c: Cooperative, *servers: int) -> None:
    c.kill(*servers)
    c.programs.update(dict.fromkeys(servers, c.options.gridlock))
    c.start(*servers)


def expect_paused(c: Cooperative, servers: list[int]) -> None:
    def all_say_so() -> bool:
        status = c.status()
        return all("Paused" in status.get(it, {}).get("health", "") for it in servers)

    c.expect("P79 P130", wait(all_say_so, 120), f"servers {servers} are upgraded, and the others not: {c.summary()}")


def close_with_six_upgraded(c: Cooperative) -> Firm:
    """Five old servers compute the first run. The second is closed, and waits for server 7."""
    c.need(os.path.exists(c.options.last_release), "there is no program `last-release`")
    c.programs = dict.fromkeys(ALL, c.options.last_release)
    c.open(program=c.options.last_release)
    firms: list[Firm] = c.enrol("A", "B", program=c.options.last_release)
    upgrade(c, 1, 2)
    expect_paused(c, [1, 2])
    c.reachable_by_firms(*ALL[:5])
    for firm in firms:
        firm.save(c.owe([("A", "B", 1, 7000), ("B", "A", 2, 7000)]), rows="P130")
    c.firewall()
    c.night("P130", seconds=600, servers=7)

    upgrade(c, 3, 4, 5, 6)
    expect_paused(c, ALL[:6])
    c.reachable_by_firms(*ALL[:6])
    for firm in firms:
        firm.program = None
        c.expect("P130", firm.set_off(1, 1) == 7000, "upgraded servers do not hand out what the old ones computed")
        firm.save(c.owe([("A", "B", 3, 500), ("B", "A", 4, 900)]), "--booked-through", 1, rows="P130")
    c.firewall()
    c.close("P34 P130")
    c.expect("P130", not c.is_published(30, servers=1), "a run was computed while a server of f74d5809 was left")
    return firms[0]


def the_last_server_is_upgraded_late(c: Cooperative) -> None:
    """Once all have met, all are killed, and only five come back."""
    firm = close_with_six_upgraded(c)
    upgrade(c, 7)
    c.require("P130", c.serves(), f"all seven are upgraded: {c.summary()}")
    c.kill(*ALL)
    c.start(*ALL[:5])
    c.published("P27 P73 P130")
    c.expect("P130", firm.set_off(2, 3) == 500, "a book that was saved during the upgrade is not in its run")


def the_last_server_is_left_behind(c: Cooperative) -> None:
    firm = close_with_six_upgraded(c)
    c.kill(7)
    amended = c.amend(lambda charter: charter.replace("version = 1\n", "version = 2\n", 1))
    c.require("P62 P130", amended, f"the version cannot be raised: {amended.text[-200:]}")
    c.published("P73 P130")
    c.expect("P130", firm.set_off(2, 3) == 500, "a book that was saved during the upgrade is not in its run")
    upgrade(c, 7)
    c.expect("P64 P118", c.serves(), f"the last server does not catch up: {c.summary()}")


for play in servers_of_the_last_release, the_last_server_is_upgraded_late, the_last_server_is_left_behind:
    scene("upgrades", minutes=4)(play)
