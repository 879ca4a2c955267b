# The Python library warned only once

**Found by** a model that tested the library on real servers at `aeb6ae80`.

**How it showed.** A program that kept running was warned of the first book from another computer, and of no later one. So it was with every warning.

**Cause.** By default, `warnings.warn` shows one text from one line only once.

**Fix.** The library calls `warnings.warn_explicit` without a registry. A program's own filters still apply.

**Test.** `bin/gridlock-firm/python/test_warnings.py`.

**Cost.** A lasting state is warned of at each call.
