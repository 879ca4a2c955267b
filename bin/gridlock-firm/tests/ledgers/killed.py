"""`killed.py STEPS MODULE ARGUMENT...` runs a connector, and kills it and its children after so many lines of `sync`."""

import os
import runpy
import signal
import sys
import threading

import gridlock


def after_lines(count, function, action):
    """Counts each line of the package once, from when this function is called."""
    seen = set()
    package = os.path.dirname(gridlock.__file__)

    def trace(frame, event, _):
        if not frame.f_code.co_filename.startswith(package) or not (seen or frame.f_code.co_name == function):
            return None
        seen.add((frame.f_code.co_filename, frame.f_lineno))
        if len(seen) > count:
            sys.settrace(None)
            action()
        return trace

    sys.settrace(trace)


def kill():
    os.killpg(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    os.setpgid(0, 0)
    steps = int(sys.argv.pop(1))
    # A moment later, it is likely to be within the program.
    after_lines(steps, "sync", threading.Timer(0.2, kill).start if steps % 2 else kill)
    runpy.run_module(sys.argv.pop(1), run_name="__main__")
