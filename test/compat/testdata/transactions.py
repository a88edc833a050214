"""Sends transactions with any redis-py. Arguments: a loopback port, and a prefix for keys."""

import sys

import redis

port, p = sys.argv[1:]
r = redis.Redis("127.0.0.1", int(port))
r.set(p + "a", "A")
assert r.pipeline().get(p + "a").incr(p + "n").expire(p + "n", 60).execute() == [b"A", 1, True]
assert r.pipeline().get(p + "a").get(p + "n").execute() == [b"A", b"1"]
failed, total = r.pipeline().incr(p + "a").incr(p + "n").execute(raise_on_error=False)
assert isinstance(failed, redis.ResponseError) and total == 2


def double(pipe):
    if (n := int(pipe.get(p + "n"))) == 2:
        r.incr(p + "n")  # on another connection, so this try fails
    pipe.multi()
    pipe.set(p + "n", 2 * n)


r.transaction(double, p + "n")
assert r.get(p + "n") == b"6"
try:
    r.pipeline().incr(p + "n").execute_command("NOPE").get(p + "a").execute()
except redis.ResponseError:
    assert r.get(p + "n") == b"6"  # nothing ran, and the replies are in step
    print("done")
