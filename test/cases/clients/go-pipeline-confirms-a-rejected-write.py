#!/usr/bin/env python3
"""An acknowledged write has its effect (B8); other writes to a stock get WRONGTYPE (A74).

Trigger: as in go-set-confirms-a-rejected-write, but the SET is in one DoMany with another, which is saved.
Cause: the two shared a request, and so an outcome.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control loses no packet). It needs Go and nft.
"""

from _rejected import set_a_stock
from lib.byhand import judge

judge(lambda world, control: set_a_stock(world, control, "sets"))
