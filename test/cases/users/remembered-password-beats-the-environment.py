#!/usr/bin/env python3
"""O3, O22: a setting comes from the environment before it comes from a remembered flag.

Trigger: a node was once started with --password-file. Its password is changed by a restart with ATOLL_PASSWORD and no flag. The node starts
with no warning, refuses the new password, and gives the old one all rights. There is no fault.
Cause: cmd/atoll/settings/secret.go, ReadSecret takes any path before the variable, even one that is only remembered.
Fix: let the variable beat a remembered path, or refuse to start with both.
Showed in 5 of 5 runs.

Usage: FILE ATOLL [--control]. The control also gives `--password-file=`.
"""

from pathlib import Path

from lib.users import admits, serving
from lib.byhand import World, judge
from lib.case import ENV, need


def main(world: World, control: bool) -> tuple[bool, str]:
    password = Path(world.dir, "password")
    password.touch(0o600)
    password.write_text("the-old-password\n")
    a, b = world.mesh("ab", start=False)
    a.start("--password-file", str(password))
    b.start()
    serving(a, "default", "the-old-password")
    a.stop()
    ENV["ATOLL_PASSWORD"] = "the-new-password"
    a.start(*(["--password-file="] if control else []))

    def taken():
        return [text for text in ("the-old-password", "the-new-password") if admits(a, "default", text)]

    need(20, "the node neither serves nor exits", lambda: taken() or a.process.poll() is not None)
    return "the-old-password" in taken(), f"expected the environment's password, or a refusal to start; the node takes {taken()}"


if __name__ == "__main__":
    judge(main)
