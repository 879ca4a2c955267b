"""A cooperative that the last release founded and ran."""
import os

from ..cooperative import ALL, Cooperative, read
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


scene("upgrades", minutes=4)(servers_of_the_last_release)
