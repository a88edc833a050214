"""Uses redis-py as an app would. Arguments: a loopback port, and a prefix for keys."""

import asyncio
import sys

import redis
import redis.asyncio


def expect(got: object, want: object) -> None:
    if got != want:
        raise AssertionError(f"got {got!r}, want {want!r}")


def values(r: redis.Redis, p: str) -> None:
    expect(r.ping(), True)
    expect(r.get(p + "a"), None)
    expect(r.set(p + "a", b"\x00\r\n\xff"), True)
    expect(r.get(p + "a"), b"\x00\r\n\xff")
    expect(r.set(p + "a", "x", nx=True), None)
    expect(r.set(p + "a", "x", xx=True, get=True), b"\x00\r\n\xff")
    expect(r.execute_command("SET", p + "a", "y", "IFEQ", "x"), True)
    expect(r.mset({p + "b": "2", p + "c": "3"}), True)
    expect(r.mget(p + "a", p + "none", p + "b"), [b"y", None, b"2"])
    expect((r.incr(p + "b"), r.decr(p + "c", 5)), (3, -2))
    expect(r.delete(p + "b", p + "none"), 1)
    expect(r.exists(p + "a", p + "b"), 1)
    try:
        expect(r.incr(p + "a"), "an error")
    except redis.ResponseError as error:
        expect(str(error), "value is not an integer or out of range")
    expect(r.info()["loading"], 0)


def scans(r: redis.Redis, p: str) -> None:
    keys = {f"{p}scan:{i}".encode() for i in range(300)}
    with r.pipeline(transaction=False) as pipe:
        for key in keys:
            pipe.set(key, "v")
        expect(pipe.execute(), [True] * len(keys))
    expect(set(r.scan_iter(match=p + "scan:*")), keys)
    expect(r.dbsize() > len(keys), True)


def subscriptions(r: redis.Redis, p: str) -> None:
    key = p + "live"
    channel = "__keyspace@0__:" + key
    with r.pubsub() as exact, r.pubsub() as pattern:
        exact.subscribe(channel)
        pattern.psubscribe(channel[:-1] + "*")
        expect([sub.get_message(timeout=30)["type"] for sub in (exact, pattern)], ["subscribe", "psubscribe"])
        for write in (("set", key, 1), ("incrby", key, 2), ("del", key)):
            r.execute_command(*write)
            for sub in (exact, pattern):
                message = sub.get_message(timeout=30)
                expect((message["channel"].decode(), message["data"].decode()), (channel, write[0]))
        exact.unsubscribe()
        expect(exact.get_message(timeout=30)["type"], "unsubscribe")


async def together(port: int, p: str) -> None:
    async with redis.asyncio.Redis(host="127.0.0.1", port=port) as r:
        totals = await asyncio.gather(*(r.incr(p + "n") for _ in range(20)))
        expect(sorted(totals), list(range(1, 21)))


def main(port: int, prefix: str) -> None:
    clients = (
        redis.Redis(host="127.0.0.1", port=port),
        redis.from_url(f"redis://127.0.0.1:{port}"),
        redis.Redis(host="127.0.0.1", port=port, protocol=3),
    )
    for i, r in enumerate(clients):
        for part in (values, scans, subscriptions):
            part(r, f"{prefix}{i}:")
    asyncio.run(together(port, prefix))
    print("done")


main(int(sys.argv[1]), sys.argv[2])
