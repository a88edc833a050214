"""Sends transactions with any redis-py. Arguments: a loopback port, and a prefix for keys."""

import sys

import redis

port, p = sys.argv[1:]
r = redis.Redis("127.0.0.1", int(port))
r.mset({p + "a": "A", p + "b": "B"})
for _ in range(5):
    try:
        sys.exit(f"it ran: {r.pipeline().get(p + 'a').incr(p + 'n').execute()}")
    except redis.ResponseError as error:
        if "not run: transactions are not supported" not in str(error):
            raise
    if (after := (r.get(p + "b"), r.exists(p + "n"))) != (b"B", 0):
        sys.exit(f"afterwards: {after}")
print("done")
