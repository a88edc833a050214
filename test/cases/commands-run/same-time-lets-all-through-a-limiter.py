#!/usr/bin/env python3
"""Scripts that run together all get the same TIME, so the usual sliding-window limiter lets every request through.

Usage: FILE ATOLL_BINARY [--control]

Promise: A51 (Redis's replies but for stated differences). The manual states none for TIME.
Trigger: plain use. 100 clients at once run a limiter of 10 a minute, which logs each request in a sorted set under the seconds
  and microseconds of TIME. Valkey lets 10 through. Here the entries replace one another, so nearly all pass. Any script that
  makes an ID or a member of TIME loses records the same way. In the control the member is the client's own number.
Cause: conn.tellTime (internal/api/server/scripts.go) has only milliseconds, and sequencer.script
  (internal/island/order/scripts.go) gives every script of a batch the same s.clock.Now.
Fix: have the host give each script a time in microseconds that is above the last script's.
Seen: in every run, through the host, the standby and the cache.
"""

from lib.three import three
from lib.byhand import judge
from lib.case import SetupError
from lib.resp import Conn

LIMITER = """local t = redis.call('TIME')
redis.call('ZREMRANGEBYSCORE', KEYS[1], 0, t[1] - 60)
if redis.call('ZCARD', KEYS[1]) >= 10 then return 0 end
redis.call('ZADD', KEYS[1], t[1], ARGV[1] or t[1] .. '.' .. t[2])
return 1"""


def test(world, control):
    node = three(world)[1]
    clients = [Conn(node.resp) for _ in range(100)]
    for client in clients:
        client("PING")
    for i, client in enumerate(clients):
        client.send(["EVAL", LIMITER, 1, "requests", *[i] * control])
    replies = [client.reply() for client in clients]
    if set(replies) - {0, 1}:
        raise SetupError(set(replies))
    return sum(replies) != 10, f"expected 10 of 100 requests to pass; {sum(replies)} passed, and the log has {clients[0]('ZCARD', 'requests')} of them"


judge(test)
