"""Writers change thousands of small collections for a minute, while other nodes are killed and paused, and the sites part.

Each has keys of its own, whose replies and final members must be Valkey's. All of them write some shared keys too.
Every node must end with the same members, and show them again once the whole mesh has restarted.

Usage: VALKEY=valkey-server python3 FILE ATOLL_BINARY SEED
"""

import os
import random
import subprocess
import sys
import threading
from collections import Counter

from lib.case import conclude, eventually, free_port, now, sleep
from lib.resp import Conn, Refusal, as_map
from lib.up import Sites, radio, site

SEED, KEYS, WRITERS = int(sys.argv[2]), 1000, ["a-2", "a-3", "b-1"]
WHOLE = dict(h=["HGETALL"], s=["SMEMBERS"], z=["ZRANGE", 0, -1, "WITHSCORES"], l=["LRANGE", 0, -1])
LENGTH = dict(h="HLEN", s="SCARD", z="ZCARD", l="LLEN")


def keys_of(owner):
    return [f"{'hszl'[n % 4]}:{owner}:{n}" for n in range(KEYS)]


def whole(key):
    return [WHOLE[key[0]][0], key, *WHOLE[key[0]][1:]]


def plain(command, reply):
    if isinstance(reply, Refusal):
        return reply.split()[0]
    return as_map(reply) if command[0] == "HGETALL" else sorted(reply) if command[0] == "SMEMBERS" else reply


def draw_command(draw, keys, shared):
    n = draw.randrange(40 if draw.random() < 0.2 else KEYS)
    key, other, number = keys[n], keys[draw.randrange(KEYS // 4) * 4 + n % 4], draw.randrange(-3, 9)
    some = [f"m{draw.randrange(24)}" for _ in range(draw.choice([1, 1, 2, 3, 9, 18]))]
    one, value = some[0], str(draw.randrange(1000))
    if draw.random() < 0.25:
        lives = [["PEXPIRE", key, draw.randrange(1, 4000)], ["SET", key, value], ["SADD", key, one], ["HSET", key, one, value]] * shared
        return draw.choice([["DEL", key], ["EXPIRE", key, 9999], ["PERSIST", key], ["RENAME", key, other], ["COPY", other, key, "REPLACE"],
                            [LENGTH[key[0]], key], *[whole(key)] * 4, *lives])
    return draw.choice(dict(
        h=[["HSET", key, *(w for m in some for w in (m, value))], ["HDEL", key, *some], ["HINCRBY", key, one, number], ["HSETNX", key, one, value], ["HMGET", key, *some]],
        s=[["SADD", key, *some], ["SREM", key, *some], ["SMOVE", key, other, one], ["SUNIONSTORE", key, key, other], ["SISMEMBER", key, one]],
        z=[["ZADD", key, *(w for m in some for w in (draw.randrange(9), m))], ["ZREM", key, *some], ["ZINCRBY", key, number / 2, one], ["ZPOPMIN", key],
           ["ZREMRANGEBYSCORE", key, number, number + 1], ["ZRANK", key, one]],
        l=[["RPUSH", key, *some], ["LPUSH", key, one], ["LPOP", key, len(some)], ["LMOVE", key, other, "LEFT", "RIGHT"], ["LSET", key, 0, value],
           ["LINSERT", key, "AFTER", one, value], ["LREM", key, 0, one], ["LTRIM", key, 1, 12]])[key[0]])


class Writer(threading.Thread):
    def __init__(self, mesh, node, port):
        super().__init__(daemon=True)
        self.atoll, self.model, self.draw = mesh.client(node), Conn(port), random.Random(f"{SEED}{node}")
        self.keys, self.unknown, self.wrong, self.counts, self.goes_on = keys_of(node), set(), [], Counter(), True

    def run(self):
        shared = keys_of("all")
        while self.goes_on or self.unknown:
            commands = [["DEL", key] for key in self.unknown]
            commands += [draw_command(self.draw, self.keys, False) for _ in range(30 * self.goes_on)]
            replies = self.atoll.pipeline(commands + [draw_command(self.draw, shared, True) for _ in range(15 * self.goes_on)])
            for command, got, want in zip(commands, replies, self.model.pipeline(commands)):
                self.judge(command, plain(command, got), plain(command, want))
            sleep(0.01)

    def judge(self, command, got, want):
        """A key is unknown from a write that failed until a DEL that is saved."""
        named = {word for word in command[1:] if str(word)[1:2] == ":"}
        if got in ("TRYAGAIN", "UNCERTAIN"):
            self.unknown |= named
        elif command[0] == "DEL" and named <= self.unknown:
            self.unknown -= named
        elif named & self.unknown:
            self.unknown |= named
        elif got not in ("STALE", want):
            self.wrong.append((command, got, want))
            self.unknown |= named
        self.counts[got if got in ("TRYAGAIN", "UNCERTAIN", "STALE") else "answered"] += 1


def storm(m, draw):
    end = now() + 60
    while now() < end:
        sleep(draw.uniform(1, 4))
        node, kind = draw.choice(["a-0", "a-1", "b-0", "b-2"]), draw.choice(["split", "split", "kill", "pause"])
        if kind == "split":
            m.split("b-0", "b-1", "b-2")
            sleep(draw.uniform(4, 8))
            m.fault("heal")
        elif kind == "pause":
            m.fault("pause", node=node, **{"for": f"{draw.randrange(500, 3000)}ms"})
            sleep(3)
        else:
            m.fault("kill", node=node)
            sleep(draw.uniform(0, 4))
            m.fault("start", node=node, disk=draw.choice(["kept", "kept", "empty"]))
            sleep(3)


def dump(client, keys):
    found = {}
    for at in range(0, len(keys), 100):
        commands = [c for key in keys[at : at + 100] for c in (whole(key), [LENGTH[key[0]], key])]
        for command, reply in zip(commands, client.pipeline(commands)):
            if plain(command, reply) in ("STALE", "TRYAGAIN"):
                return None
            found[command[1], command[0]] = plain(command, reply)
    return found


def differences(m, want, keys):
    found = []
    for node in m.nodes:
        got = eventually("a whole copy on " + node, lambda: dump(m.client(node), keys), 60)
        found += [(node, read, got[read], want[read]) for read in want if got[read] != want[read]]
    return found


def test():
    port = free_port()
    valkey = subprocess.Popen([os.environ.get("VALKEY", "valkey-server"), "--port", str(port), "--save", ""], stdout=subprocess.DEVNULL)
    try:
        with Sites([site("a", 64, 32, 16, 1, 1), site("b", 8, 4, 2)], [radio("ab")]) as m:
            writers = [Writer(m, node, port) for node in WRITERS]
            for writer in writers:
                writer.start()
            storm(m, random.Random(SEED))
            for writer in writers:
                writer.goes_on = False
                writer.join()
            m.agree()
            sleep(10)
            own = [key for node in WRITERS for key in keys_of(node)]
            want = dump(Conn(port), own) | eventually("the shared keys", lambda: dump(m.client("a-0"), keys_of("all")))
            wrong, before = [w for writer in writers for w in writer.wrong], differences(m, want, own + keys_of("all"))
            for step in "kill", "start":
                for node in m.nodes:
                    m.fault(step, node=node)
            after = differences(m, want, own + keys_of("all"))
            line = f"{dict(sum((w.counts for w in writers), Counter()))}: {len(wrong)} wrong replies, {len(before)} wrong copies, {len(after)} after a restart"
            return bool(wrong or before or after), "\n".join([line, *map(str, wrong[:5] + before[:5] + after[:5])])
    finally:
        valkey.kill()


conclude(test)
