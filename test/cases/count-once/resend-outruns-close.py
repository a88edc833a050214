#!/usr/bin/env python3
"""A pipeline of increments that is resent at once to the same running node counts twice.

The client waits 0.8 s for a far host, closes its connection and sends the same bytes on another.
Nothing is killed or paused. The control waits 100 ms between the close and the resend.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

import select

from lib.case import CONTROL, SetupError, conclude, sleep
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=1000)]) as mesh:
        mesh.client("b-0").insist("SET", "warm", "up")
        sleep(3)
        keys = []
        for attempt in range(40):
            keys.append(key := f"stock:{attempt}")
            pipeline = f"*2\r\n$4\r\nINCR\r\n${len(key)}\r\n{key}\r\n".encode() * 30
            first, second = mesh.client("b-0"), mesh.client("b-0")  # The second is the next in its pool.
            first.sock.sendall(pipeline)
            if select.select([first.sock], [], [], 0.8)[0]:
                raise SetupError("the answer came before the timeout")
            first.file.close()
            first.sock.close()
            if CONTROL:
                sleep(0.1)
            second.sock.sendall(pipeline)
            second.reply()
        sleep(3)
        totals = [int(total or 0) for total in mesh.client("a-0").insist("MGET", *keys)]
        return (
            max(totals) > 30,
            f"{sum(total > 30 for total in totals)} of {len(totals)} resent pipelines of 30 increments counted over 30; the greatest total is {max(totals)}",
        )


if __name__ == "__main__":
    conclude(test)
