#!/usr/bin/env python3
"""An acknowledged write has its effect (B8); other writes to a stock get WRONGTYPE (A74).

Trigger: an ordinary fault. The Go client's Set names a key that is a stock. The request reaches the host, but for 3 s no packet reaches
the app's node, which answers UNCERTAIN. Set then returns nil, though the value is neither in the key nor in its history.
Cause: client/call.go, call.settle turns SAVED into OK for each "plain" write, "whose only answer is OK". Since stocks, a SET can also
run and answer WRONGTYPE, and ATOLL.OUTCOME calls that SAVED. By the code, SetFor, and SetMany of one key after a broken connection, do the same.
Fix: refuse such a SET whole, as an MSET is, so that it is never SAVED; replay a plain write that has an ID.
It showed in every run.
Usage: python3 FILE ATOLL_BINARY [--control]    (the control loses no packet). It needs Go and nft.
"""

from _rejected import set_a_stock
from lib.byhand import judge

judge(lambda world, control: set_a_stock(world, control, "set"))
