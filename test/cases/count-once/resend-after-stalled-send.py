#!/usr/bin/env python3
"""A pipeline that times out on a stalling link and is resent must not count twice.

An app pipelines 1,200 INCRs, and reads only once all is sent, as stock clients do. Its link passes 4 KiB and then stalls
for 0.9 s, again and again. After 3 s the app closes and resends, and the link is good. In the control the stalls last 0.4 s.
"""

import time

from lib.case import SetupError, need
from lib.disk import Conn, main


def test(mesh, control):
    nodes = [mesh.add(name, ram) for name, ram in zip("abc", (16, 12, 8))]
    mesh.found(nodes[0])
    for node in nodes:
        node.start()
    need(20, "no island", lambda: all(n.do("SET", "probe", 1) == "OK" for n in nodes))
    time.sleep(2)
    keys = ["meals:served:%05d" % i for i in range(1200)]
    data = b"".join(b"*2\r\n$4\r\nINCR\r\n$%d\r\n%s\r\n" % (len(k), k.encode()) for k in keys)
    step = len(data) // len(keys) * 105
    conn, end, at = Conn(nodes[2].port), time.monotonic() + 3, 0
    while time.monotonic() < end:
        conn.sock.sendall(data[at : at + step])
        at += step
        time.sleep(max(0, min(0.4 if control else 0.9, end - time.monotonic())))
    conn.close()
    time.sleep(0.1)
    if at >= len(data) or nodes[2].do("GET", keys[0]) != "1":
        raise SetupError("the first attempt did not go as planned")
    replies = Conn(nodes[2].port).pipeline([("INCR", k) for k in keys])
    twice = nodes[2].do("MGET", *keys[:1000]).count("2")
    return twice > 0, "%d increments counted twice; the resend's first reply was %r" % (twice, replies[0])


main(test)
