#!/usr/bin/env python3
"""After a heal over 64 kbit/s, a user that has not changed is refused for tens of seconds, since others have.

Usage: FILE ATOLL_BINARY [--control]

Promises: B16 and A10 (no node in an island stops serving for over 5 s).
Trigger: 100 other users get new passwords in a split. There is no other load. In the control only one does.
Cause: an offer names buckets (internal/data/users/fetch.go), and 100 users fill nearly all 32. Everyone then waits for one
  answer on the feed's stream. 0.4.0 has the known two hosts instead.
"""

from lib.case import eventually, now, run, sleep
from lib.up import SteadySites, radio, site


def test(binary: str, control: bool) -> tuple[bool, str]:
    with SteadySites(binary, [site("a", 64, 32, 16), site("b", 12, 8, 4, 4, 4)], [radio("ab", rtt=40)]) as mesh:
        admin, app = mesh.at("a-0"), mesh.at("b-4")
        for i in range(101):
            eventually("a user", lambda: admin("ACL", "SETUSER", f"u{i}", "on", f">old{i}", "~*", "+@all") == "OK")
        eventually("a login", lambda: app("AUTH", "u0", "old0") == "OK")
        mesh.fault("link", name="ab", mbit=0.064)
        sleep(8)
        mesh.split("b")
        sleep(8)
        for i in range(1, 2 if control else 101):
            eventually("a password", lambda: admin("ACL", "SETUSER", f"u{i}", "resetpass", f">new{i}") == "OK")
        mesh.fault("heal")
        end, refused = now() + 25, 0.0
        while (sent := now()) < end:
            if "present users" in app("SET", "beds", 1):
                refused += now() - sent
            sleep(0.1)
        return refused > 5, f"expected a wait of at most 5 s; the unchanged user was refused as not ready for {refused:.0f} of 25 s"


run(test)
