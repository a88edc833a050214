#!/usr/bin/env python3
"""A healthy mesh must not refuse part of a pipeline of 300 small commands.

The node is 100 ms from its host. Each round sets a key and reads it. In the control the reads come after all the writes.

Usage: python3 FILE ATOLL_BINARY [--control]. Exits 1 if the promise is broken, 0 if it held, 2 if the set-up failed.
"""

from lib.case import CONTROL, conclude, sleep
from lib.resp import Refusal
from lib.up import Sites, radio, site


def test():
    with Sites([site("a", 64, 32), site("b", 8, 8)], [radio("ab", rtt=100)]) as mesh:
        client = mesh.client("b-0")
        client.insist("SET", "beds", "0")
        sleep(2)
        commands = [command for i in range(150) for command in (("SET", "beds", str(i)), ("GET", "beds"))]
        if CONTROL:
            commands.sort(key=lambda command: command[0] == "GET")
        for command in commands:
            client.send([*command])
        refused = [reply for _ in commands if isinstance(reply := client.reply(), Refusal)]
        return refused, f"{len(refused)} of {len(commands)} commands were refused {refused[:1]}"


if __name__ == "__main__":
    conclude(test)
