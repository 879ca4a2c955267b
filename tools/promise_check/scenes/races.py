"""Firms send one book after another while runs close and servers fail. A partner's setoffs show which book each run took."""
import random
import threading
import time
from dataclasses import dataclass

from ..cooperative import ALL, wait
from . import scene
from .servers import know_the_cutoff, with_cutoff

BOOKS = 40


@dataclass
class Sending:
    size: int
    began: float
    ended: float
    # By its receipts. None if the firm was not told that it is saved.
    run: int | None


def circles(firm, count):
    """Each is set off in full, so a book of `count` of them has setoffs up to that number and no further."""
    return [(*parties, f"{side}{n}", 1000 + n) for n in range(1, count + 1)
            for side, parties in (("P", (firm.id, "H")), ("R", ("H", firm.id)))]


class Race:
    """Each book has one circle more than the last. The firms book nothing, and their partner H lists all from the start."""

    def __init__(self, c):
        self.c, self.closes, self.moment, self.stop = c, [], None, threading.Event()
        self.firms, [self.partner] = c.enrol("WA", "WB", "WC"), c.enrol("H", quota=1024)
        self.partner.save(c.owe([debt for firm in self.firms for debt in circles(firm, BOOKS)]))
        self.sendings = {firm.id: [] for firm in self.firms}
        self.threads = [threading.Thread(target=self.keep_sending, args=(firm, random.Random(c.random.random())), daemon=True)
                        for firm in self.firms]
        for thread in self.threads:
            thread.start()

    def keep_sending(self, firm, draw):
        """Books are few, so they are sent in bursts around `moment`. Every fifth sending is killed, perhaps too late."""
        for size in range(1, BOOKS + 1):
            while not (self.moment and abs(time.time() - self.moment) < 2.5):
                if self.stop.wait(0.05):
                    return
            began, seconds = time.time(), draw.uniform(0.02, 0.3) if draw.random() < 0.2 else 90
            answer = firm("send", firm.export(circles(firm, size)), "--booked-through", 0, seconds=seconds)
            sending = Sending(size, began, time.time(), answer.saved and answer.saved["saved"]["run"])
            self.c.record.add("sending", firm=firm.id, **vars(sending))
            self.sendings[firm.id].append(sending)
            if answer.exit is not None and not answer.is_unreachable:
                self.c.expect("P20 P46", answer.saved and not answer.saved["held_back"], f"{firm.id} is refused: {answer.text[-300:]}")
            time.sleep(draw.uniform(0.2, 0.8))

    def burst(self):
        self.moment = time.time() + 2.5
        time.sleep(2.5)

    def close(self):
        self.burst()
        began = time.time()
        self.c.close()
        self.closes.append((began, time.time()))

    def end(self):
        self.stop.set()
        for thread in self.threads:
            thread.join()

    def judge(self):
        c, so_far = self.c, {firm.id: set() for firm in self.firms}
        c.record.add("figures", closes=self.closes)
        for run, (earliest, latest) in enumerate(self.closes, 1):
            lines = self.partner.statement(run)["invoices"]
            for firm in self.firms:
                sendings, cleared = self.sendings[firm.id], so_far[firm.id]
                cleared |= {(it["number"], it["setoff_cents"]) for it in lines if it["counterparty"] == firm.id and it["setoff_cents"]}
                size = len(cleared) // 2
                what = f"up to run {run}, {size} circles of {firm.id} were set off"
                c.expect("P3 P36 P43", cleared == {it[2:] for it in circles(firm, size)}, f"{what}, and not whole: {sorted(cleared)}")
                c.expect("P3 P4", size <= sum(it.began < latest for it in sendings), f"{what}, and fewer had been sent")
                for it in (it for it in sendings if it.run):
                    c.expect("P2 P20 P22 P27", (it.size <= size) == (it.run <= run), f"{what}, against the receipts of {it}")
                    if it.ended < earliest:
                        c.expect("P30", it.size <= size, f"{what}, and {it} was saved before its close")
                    elif it.began > latest:
                        c.expect("P4 P29", it.size > size, f"{what}, and {it} was sent after its close")
                if size:
                    firm.statement(run)
        c.need(all(so_far.values()), "a firm had no book in any run")


@scene("races", minutes=6)
def books_race_the_close(c):
    """The first run closes by the clock. Operators close three more, without waiting for those before."""
    cutoff = (time.time() + 100) // 60 * 60
    c.open(edit=with_cutoff(cutoff))
    c.need(know_the_cutoff(c), "there is no cutoff")
    race = Race(c)
    with c.storm():
        c.need(time.time() < cutoff - 3, "the cutoff came too soon")
        race.moment, c.closed = cutoff, 1
        race.closes.append((cutoff, cutoff))
        time.sleep(cutoff + 3 - time.time())
        c.require("P14", wait(lambda: any(it["open_run"] == 2 for it in c.status().values()), 120), "the cutoff closes no run")
        for _ in range(3):
            time.sleep(c.random.uniform(3, 25))
            race.close()
        race.end()
    c.published("P71 P73", seconds=600)
    race.judge()


@scene("races", minutes=6)
def books_race_crashes_of_all_seven(c):
    """All seven are killed amid sendings, and soon after each close. Two of them then lose their disks."""
    c.open()
    race = Race(c)
    for _ in range(3):
        race.burst()
        for is_closed in False, True:
            if is_closed:
                race.close()
                time.sleep(c.random.choice([0, 0.3, 8]))
            c.kill(*ALL)
            c.wipe(*c.random.sample(ALL, 2))
            race.moment = None
            c.start(*ALL)
            c.require("P2 P27 P75", c.serves(), f"after a crash of all seven and two lost disks: {c.summary()}")
    race.end()
    c.published("P27 P73", seconds=600)
    race.judge()
