"""Nights between servers that are far apart. Only there do members send their gates in flights."""
import json
import subprocess
import sys

from ..cooperative import ALL, Cooperative, read
from ..network import FarNetwork
from . import scene
from .clearing import OPTIMUM


def spoil_a_distant_night(c: Cooperative, firms: int) -> None:
    FarNetwork(round_trip_ms=10)
    c.host = lambda server: f"10.0.0.{server}"
    liars = c.random.sample(ALL, 2)
    c.needs_liar(liars[0], "--lies", "wrong-shares", "--accomplice", liars[1])
    c.needs_liar(liars[1], "--lies", "two-faced", "--accomplice", liars[0])
    c.open(names=lambda server: f"10.1.0.{server}")
    c.populate(firms, 10 * firms)
    c.require("P16 P24", c.simulate("send"), "not every book was saved")
    c.night("P16 P73", seconds=1200)
    for server, status in c.status().items():
        strikes = status["run"]["strikes"]
        c.record.add("figures", server=server, liars=liars, strikes=strikes)
        spoilt = [it for it in strikes if "check failed" in it or "different things" in it]
        c.need(spoilt, "no committee was spoilt")
        c.expect("P80", len(spoilt) <= 20, f"the liars {liars} spoilt {len(spoilt)} committees")
    c.require("P8", c.simulate("fetch", "--run", 1, "--out", "got.csv", "--report", "report.json"), "not every firm can fetch")
    c.need(c.run("rehearse", "--invoices", "economy.csv", "--out", "rehearsed.csv", "--seed", json.loads(read("report.json"))["seed"]))
    c.expect("P16 P39", read("got.csv") == read("rehearsed.csv"), "the run differs from its rehearsal")
    checked = subprocess.run([sys.executable, OPTIMUM, "economy.csv", "got.csv"], capture_output=True, text=True)
    c.require("P3 P5 P6 P16", checked.returncode == 0, checked.stderr[-300:])
    optimum, total = map(int, checked.stdout.split())
    c.expect("P35", total >= optimum * (1 - 1e-5), f"the run set off {total} cents of {optimum}")


@scene("slow-links", minutes=8)
def two_liars_spoil_a_night_between_cities(c: Cooperative) -> None:
    spoil_a_distant_night(c, 12)


@scene("slow-links", minutes=12, is_slow=True)
def two_liars_spoil_a_pilot_between_cities(c: Cooperative) -> None:
    """Nights of over 128 firms have another circuit."""
    spoil_a_distant_night(c, 150)
