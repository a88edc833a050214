"""Uses redis-py's lock and scripts. Arguments: a loopback port, and a prefix for keys."""

import sys
from concurrent.futures import ThreadPoolExecutor

import redis

port, p = sys.argv[1:]
r = redis.Redis("127.0.0.1", int(port))
lock = r.lock(p + "lock", timeout=60)
assert lock.acquire() and not r.lock(p + "lock").acquire(blocking=False)
assert lock.extend(60) and r.ttl(p + "lock") > 100
assert lock.reacquire() and r.ttl(p + "lock") <= 60
r.set(p + "lock", "another's")
try:
    lock.release()
    sys.exit("released another's lock")
except redis.exceptions.LockNotOwnedError:
    assert r.delete(p + "lock") == 1


def add_one(_: int) -> None:
    with r.lock(p + "lock"):
        r.set(p + "n", r.incrby(p + "n", 0) + 1)


with ThreadPoolExecutor(4) as pool:
    list(pool.map(add_one, range(20)))
add, pipe = r.register_script("return redis.call('INCRBY', KEYS[1], ARGV[1])"), r.pipeline()
for _ in range(300):
    add([p + "n"], [1], pipe)
assert pipe.execute() == list(range(21, 321))
print("done")
