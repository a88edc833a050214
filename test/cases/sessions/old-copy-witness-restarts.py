#!/usr/bin/env python3
"""A keeper whose folder was put back serves a value older than it had shown, if its only witness has restarted.

It returns with one cache, which saw it leave and was then switched off too. The control leaves the keeper's disk alone.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import conclude
from lib.oldcopy import test_old_copy

if __name__ == "__main__":
    conclude(lambda: test_old_copy(cache_saw_it=True))
