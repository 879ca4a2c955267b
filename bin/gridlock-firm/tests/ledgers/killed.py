"""`killed.py PROGRAM LINES MODULE ARGUMENT...` runs a connector with this program.

It kills both after so many lines of `sync`, unless that is "never".
"""

import os
import runpy
import signal
import sys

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
    program = sys.argv.pop(1)
    gridlock._program = lambda: program
    if (lines := sys.argv.pop(1)) != "never":
        after_lines(int(lines), "sync", kill)
    runpy.run_module(sys.argv.pop(1), run_name="__main__")
