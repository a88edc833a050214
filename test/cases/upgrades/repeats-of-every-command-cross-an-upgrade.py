#!/usr/bin/env python3
"""Each kind of write is sent under an ID to an earlier release, and repeated after the upgrade.

Promise: for 10 minutes a repeat of an ATOLL.ONCE gets the first answer (retries), and folders of earlier releases open whole (upgrading).

A note knows its command by a digest of its ops, and keeps their results. So a release that changes either can refuse a repeat, or garble its reply.
Commands that a release lacks are left out of its run.

Usage: FILE ATOLL_BINARY [--control]. The control runs the new release from the start, and restarts it.
"""

import shlex

from lib.byhand import World, judge
from lib.releases import release, upgrade
from lib.resp import Conn, Refusal

COMMANDS = """
SET s 1; SET s 2 GET; SET s 3 NX; SET s 4 XX EX 900; SET s 5 KEEPTTL; SET s 6 IFEQ 5; SETNX s 7; SETEX s 900 8; PSETEX s 900000 9; GETSET s 10
GETEX s EX 900; GETEX s PERSIST; INCR n; INCRBY n 5; DECR n; DECRBY n 2; INCRBYFLOAT f 1.5; APPEND s x; SETRANGE s 1 y; MSET a 1 b 2; MSETNX c 1 d 2
EXPIRE a 900; EXPIRE a 800 LT; PEXPIRE a 900000; EXPIREAT a 4000000000; PERSIST a; COPY a e; RENAME e g; RENAMENX g h; GETDEL h; DEL b c; UNLINK d
HSET hash a 1 b 2 c 3; HMSET hash d 4; HSETNX hash e 5; HINCRBY hash a 2; HINCRBYFLOAT hash b 0.5; HDEL hash c; COPY hash hash2; RENAME hash2 hash3
SADD set a b c d e f; SREM set a; SMOVE set set2 b; SPOP set; SPOP set 2; SUNIONSTORE set3 set set2; SINTERSTORE set4 set set3; SDIFFSTORE set5 set3 set
ZADD z 1 a 2 b 3 c 4 d 5 e 6 f 7 g 8 h 9 i 10 j 11 k 12 l 13 m 14 n 15 o 16 p; ZADD z GT CH 20 a; ZADD z INCR 1 a; ZINCRBY z 1 a; ZREM z b; ZPOPMIN z; ZPOPMAX z 2
ZMPOP 1 z MIN; ZMPOP 2 none z MAX COUNT 2; ZMPOP 1 none MIN; BZPOPMIN z 1; BZPOPMAX none z 1; BZMPOP 1 1 z MIN; ZUNIONSTORE z2 1 z; ZINTERSTORE z3 2 z z2; ZDIFFSTORE z4 2 z none
ZRANGESTORE z5 z 0 1; ZREMRANGEBYRANK z 0 0; ZREMRANGEBYSCORE z2 0 9; ZREMRANGEBYLEX z3 - +; GEOADD geo 13 38 a 15 37 b; GEOSEARCHSTORE geo2 geo FROMMEMBER a BYRADIUS 500 km
RPUSH l a b c d e f g h i j k l m n; LPUSH l z; LPUSHX l y; RPUSHX l x; LPOP l; RPOP l 2; LMPOP 1 l LEFT; LSET l 0 q; LINSERT l BEFORE q p; LREM l 1 q; LTRIM l 0 20
LMOVE l l2 LEFT RIGHT; RPOPLPUSH l l2; BLPOP l 1; BRPOP none l 1; BLMOVE l l2 LEFT LEFT 1; BRPOPLPUSH l l2 1; BLMPOP 1 1 l LEFT COUNT 2
XADD x * a 1; XADD x * a 2; XADD x * a 3; XADD x MAXLEN 9 * a 4; XADD nox NOMKSTREAM * a 1; XGROUP CREATE x g 0; XGROUP CREATE x g 0; XGROUP CREATECONSUMER x g c
XREADGROUP GROUP g c COUNT 4 STREAMS x >; XREADGROUP GROUP g c STREAMS x 0; XREADGROUP GROUP g c STREAMS x >; XREADGROUP GROUP g c STREAMS x >; XCLAIM x g d 0 1-1; XAUTOCLAIM x g d 0 0
XACK x g 1-1 10-10 100-100; XACK x g 1-1; XGROUP SETID x g 0; XGROUP DELCONSUMER x g d; XDEL x 1-1 10-10; XTRIM x MAXLEN 1; XSETID x 9000000000000-0; XGROUP DESTROY x g
ATOLL.PUT stock 9; ATOLL.TAKE stock 2; ATOLL.TAKE stock 99; ATOLL.EXEC 2 INCR n 3 SADD set z; ATOLL.EXEC 4 ZMPOP 1 z2 MIN 5 XADD x * a 5
EVAL "return {redis.call('INCR', KEYS[1]), 'a', {1, 2}, false}" 1 n; EVAL "return redis.call('XADD', KEYS[1], '*', 'a', 6)" 1 x; EVAL "return redis.error_reply('NO')" 1 n
"""


def test(world: World, control: bool) -> tuple[bool, str]:
    commands = [shlex.split(text) for line in COMMANDS.strip().splitlines() for text in line.split(";")]
    wrong, repeated = [], 0
    for version in ("0.4.0", "0.5.0", "0.6.0"):
        nodes = world.mesh([version.replace(".", "") + name for name in "ab"], "--beacons=false", binary="" if control else release(version))
        nodes[0].ask("ATOLL.ONCE", "ready", "SET", "mark", "in step")
        conn = Conn(nodes[0].resp)
        first = conn.pipeline([["ATOLL.ONCE", f"id-{i}", *command] for i, command in enumerate(commands)])
        upgrade(world, nodes)
        nodes[0].ask("ATOLL.ONCE", "again", "SET", "mark", "in step")
        for i, (command, answer) in enumerate(zip(commands, first, strict=True)):
            if isinstance(answer, Refusal) and not str(answer).startswith(("BUSYGROUP", "NO")):
                continue
            try:
                again = Conn(nodes[0].resp, 4).pipeline([["ATOLL.ONCE", f"id-{i}", *command], ["GET", "mark"]])
            except TimeoutError:
                again = "no reply"
            repeated += 1
            if str(again) != str([answer, "in step"]):
                wrong.append(f"{version}: {' '.join(command)} gave {answer}, and then {again}")
        for node in nodes:
            node.stop()
    return bool(wrong), "\n".join(wrong) or f"each of {repeated} repeats got its first answer"


judge(test)
