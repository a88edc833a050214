#!/usr/bin/env python3
"""A site whose only link is too thin for the island's feed must give the right answer to every kind of command.

Usage: FILE ATOLL [--control]. In the control the link stays wide.
"""

from lib.case import CONTROL, conclude, sleep
from lib.thin import wide_feed
from lib.up import Sites, radio, site


def test() -> tuple[bool, str]:
    with Sites([site("a", 64, 32, 16), site("b", 8, 8)], [radio("ab")]) as mesh, wide_feed(mesh, "a-2"):
        sleep(2)
        if not CONTROL:
            mesh.fault("link", name="ab", mbit=0.5)
        sleep(8)
        near, far, listener = mesh.client("a-1"), mesh.client("b-1"), mesh.client("b-0")
        listener("SUBSCRIBE", "alerts")
        listener("SUBSCRIBE", "__keyspace@0__:bed:1")
        near.insist("PUBLISH", "alerts", "road closed")
        near.insist("SET", "bed:1", "taken")
        near.insist("HSET", "team", "ann", "camp")
        near.insist("ATOLL.STOCK", "tents", "a", "2", "b", "1")
        sleep(2)  # no read may miss those now
        far("MULTI")
        far("INCRBY", "depot", "-5")
        far("INCRBY", "camp", "5")
        answers = {
            "EXEC": (far("EXEC"), [-5, 5]),
            "MGET": (far.insist("MGET", "depot", "camp", "bed:1"), ["-5", "5", "taken"]),
            "HSET": (far.insist("HSET", "team", "bob", "pier"), 1),
            "HGETALL": (far.map("HGETALL", "team"), {"ann": "camp", "bob": "pier"}),
            "ATOLL.TAKE": (far.insist("ATOLL.TAKE", "tents", "3"), 0),
            "one take too many": (str(far("ATOLL.TAKE", "tents", "1")).split()[0], "NOSTOCK"),
            "KEYS": (far.insist("KEYS", "bed:*"), ["bed:1"]),
            "EVAL": (far.insist("EVAL", "return redis.call('GET', KEYS[1])", "1", "bed:1"), "taken"),
            "PUBLISH": (far.insist("PUBLISH", "alerts", "road open"), 1),
            "messages": ([listener.reply()[2] for _ in range(3)], ["road closed", "set", "road open"]),
        }
        wrong = {name: got for name, (got, want) in answers.items() if got != want}
        return bool(wrong), f"{len(wrong)} wrong answers {wrong}"


conclude(test)
