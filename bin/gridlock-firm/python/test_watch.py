"""That `watch` loses no event. Usage: python -m unittest, in this folder. It needs no servers."""
import json, sys, tempfile, unittest
from pathlib import Path
from unittest.mock import patch
import gridlock

# Like the program, it tells of each setoff once.
PROGRAM = """
import json, pathlib, sys
options = dict(word[2:].split("=") for word in sys.argv if "=" in word)
told, outbox = pathlib.Path(options["dir"], "told"), pathlib.Path(options["dir"], options.get("outbox", "unread"))
if not told.exists():
    told.touch()
    outbox.mkdir()
    events = {run: json.dumps({"event": "setoff", "run": run, "payables": {"setoff_cents": 100}}) for run in (9, 10, 11)}
    for run, event in events.items():
        (outbox / f"{run}.json").write_text(event)
    print(*events.values(), sep="\\n")
"""


class Watch(unittest.TestCase):
    def test_an_event_comes_again_until_the_loop_has_asked_for_the_next(self):
        with tempfile.TemporaryDirectory() as folder, patch("gridlock._program", return_value=Path(folder, "program")) as program:
            program().write_text(f"#!{sys.executable}{PROGRAM}")
            program().chmod(0o700)
            firm = gridlock.Firm(folder)
            for event in firm.watch(once=True):
                if event["run"] == 10:
                    break
            self.assertEqual([[event["run"] for event in firm.watch(once=True)] for _ in range(2)], [[10, 11], []])

    def after_a_program_that_was_ended_before_it_noted_run_9(self, loops, cents=100):
        with tempfile.TemporaryDirectory() as folder, patch("gridlock._program", return_value=Path(folder, "program")) as program:
            program().write_text(f"#!{sys.executable}{PROGRAM}".replace("mkdir()", "mkdir(exist_ok=True)"))
            program().chmod(0o700)
            Path(folder, "outbox").mkdir()
            Path(folder, "outbox", "1.json").write_text(json.dumps(dict(event="setoff", run=9, payables=dict(setoff_cents=cents))))
            return loops(gridlock.Firm(folder))

    def test_a_loop_gets_a_setoff_once_although_the_program_tells_it_again(self):
        runs = self.after_a_program_that_was_ended_before_it_noted_run_9(lambda firm: [it["run"] for it in firm.watch(once=True)])
        self.assertEqual(runs, [9, 10, 11])

    def test_nor_does_a_later_loop_if_the_program_did_not_start_in_between(self):
        def loops(firm):
            with patch("gridlock._program", return_value="true"):
                first = list(firm.watch(once=True))
            return [it["run"] for it in first + list(firm.watch(once=True))]

        self.assertEqual(self.after_a_program_that_was_ended_before_it_noted_run_9(loops), [9, 10, 11])

    def test_a_run_that_is_told_again_with_another_sum_is_a_problem(self):
        events = self.after_a_program_that_was_ended_before_it_noted_run_9(lambda firm: list(firm.watch(once=True)), cents=40)
        self.assertEqual([it.get("run") or it["error"]["code"] for it in events], [9, "partly_booked", 10, 11])
        self.assertEqual(events[1]["statement"]["payables"]["setoff_cents"], 100)

    def test_no_old_event_passes_for_a_new_saving_or_ends_every_loop(self):
        with tempfile.TemporaryDirectory() as folder, patch("gridlock._program", return_value="true"):
            outbox, firm = Path(folder, "outbox"), gridlock.Firm(folder)
            outbox.mkdir()
            left = [dict(event="saved", held_back=[]), dict(event="saved", held_back=[dict(message="bill 1")]), dict(event="problem", error={})]
            for number, event in enumerate(left):
                (outbox / f"{number}.json").write_text(json.dumps(event))
            firsts = [next(firm.watch(once=True), None) for _ in range(3)]
            warning = dict(event="problem", error=dict(code="held_back", message="bill 1"), held_back=left[1]["held_back"])
            self.assertEqual(firsts, [warning, left[2], None])

    def test_an_unread_saving_still_tells_what_it_left_out(self):
        with tempfile.TemporaryDirectory() as folder, patch("gridlock._program", return_value="true"):
            outbox = Path(folder, "outbox")
            outbox.mkdir()
            for number, held_back in enumerate([[], [dict(message="bill 1")]]):
                (outbox / f"{number}.json").write_text(json.dumps(dict(event="saved", held_back=held_back, left_out=["bill 2"])))
            errors = [event["error"] for event in gridlock.Firm(folder).watch(once=True)]
            self.assertEqual(errors, [dict(code="left_out", message="bill 2"), dict(code="held_back", message="bill 1\nbill 2")])

    def test_an_unread_saving_still_tells_what_a_paid_row_or_a_credit_note_took_out(self):
        with tempfile.TemporaryDirectory() as folder, patch("gridlock._program", return_value="true"):
            outbox = Path(folder, "outbox")
            outbox.mkdir()
            for number, codes in enumerate([["settled"], ["contradicted", "amended", "correction", "settled"]]):
                findings = [dict(code=code, message=code) for code in codes]
                (outbox / f"{number}.json").write_text(json.dumps(dict(event="saved", held_back=[], left_out=[], findings=findings)))
            errors = [event["error"] for event in gridlock.Firm(folder).watch(once=True)]
            self.assertEqual(errors, [dict(code="left_out", message="contradicted\namended\ncorrection")])

    def test_an_unread_saving_still_tells_of_a_strangers_book_and_a_dropped_change(self):
        with tempfile.TemporaryDirectory() as folder, patch("gridlock._program", return_value="true"):
            Path(folder, "outbox").mkdir()
            attention = [dict(code=code, message=code) for code in ("dropped", "from_elsewhere", "refund")]
            Path(folder, "outbox", "1.json").write_text(json.dumps(dict(event="saved", held_back=[], attention=attention)))
            self.assertEqual([event["error"] for event in gridlock.Firm(folder).watch(once=True)], attention[:2])
