#!/usr/bin/env python3
"""An increment that an app retries after a quick break must not count twice, also without the SET that went ahead of it.

The host is 200 ms away, and the connection ends 0.1 s after the pipeline. The control retries the SET too.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep, until
from lib.resp import encode
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32), site("b", 8)], [radio("ab", rtt=200)]) as mesh:
        mesh.client("b-0").insist("SET", "beds", "0")
        sleep(1)
        first, again = mesh.client("b-0"), mesh.client("b-0")
        first("CLIENT", "SETINFO", "LIB-NAME", "go-redis")
        first.sock.sendall(encode("SET", "guest", "seen") + encode("INCR", "beds"))
        sleep(0.1)
        first.file.close()
        first.sock.close()
        until("increment at the host", lambda: mesh.client("a-0")("GET", "beds") == "1", 3)
        sleep(0.5)
        if CONTROL:
            again("SET", "guest", "seen")
        answer = again("INCR", "beds")
        total = again.insist("GET", "beds")
        return total != "1", f"one INCR call got {answer} and left {total}"


if __name__ == "__main__":
    conclude(test)
