#!/usr/bin/env python3
"""After one start of the new release with ATOLL_PASSWORD set, 0.4.0 no longer starts as it did before.

Usage: OLD_ATOLL=ATOLL_0.4.0 FILE ATOLL_BINARY [--control]

Promise: O58 (going back works until the last node is upgraded).
Trigger: the folder remembers a --password-file, and the environment has the same password. The control has no such variable.
Cause: RememberGuards (cmd/atoll/settings/guards.go) saves a sentence as the value of password-file, and 0.4.0 opens it as a path.
"""

import os
from pathlib import Path

from lib.users import admits, serving
from lib.byhand import World, judge
from lib.case import ENV, within

OWN = "the-nodes-own-password"


def test(world: World, control: bool) -> tuple[bool, str]:
    old, file = os.environ["OLD_ATOLL"], Path(world.dir, "password")
    file.write_text(OWN)
    node = world.mesh("abc", binary=old)[2]
    node.stop()
    node.start("--password-file", str(file))
    if not control:
        ENV["ATOLL_PASSWORD"] = OWN
    for binary in old, world.binary, old:
        serving(node, "default", OWN)
        node.stop()
        node.binary = binary
        node.start()
    serves = within(5, lambda: admits(node, "default", OWN))
    return not serves, "expected 0.4.0 to start again; its log ends: " + Path(node.dir + ".log").read_text().splitlines()[-1]


judge(test)
