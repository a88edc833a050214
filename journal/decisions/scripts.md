# Lua scripts: counted steps at the host

## The problem

Stock locks and limiters send `EVAL`, so none of them worked. A script must be atomic, which only the host can give. But the host's loop orders every write of the island, and a silent host is replaced.

## Where a script runs

| Option | Verdict |
|---|---|
| At the app's node, then commit under `WATCH` | Not built. A limiter's key is hot, so all but one try in each round trip would fail. |
| On every keeper, from the log | Not built. Logs hold states, and a merge cannot run a script again. |
| At the host, as one op behind a `Declare` for each key | Chosen |

A `Declare` makes lanes, floors, rights and a merge's early fetch treat the key as conditionally written, with no rule of their own. That is why a script may use only its `KEYS`. Each command goes through the transaction code on a connection with no socket, so a new command works in scripts by itself. The source and the user's rights travel with each run, so a new host needs nothing.

## Which Lua

gopher-lua's machine can be stopped only between instructions, and one instruction (`..`, `string.rep`, a pattern) can take any time or memory. A timer would also keep the simulator from replaying a run. So only its parser is used. The syntax becomes Go closures, and every builtin pays in steps before it works or allocates: one limit bounds both. Its machine was not timed. The price is 2,500 lines, and no `cmsgpack` or `struct`.

A script that overruns is taken back whole, so `SCRIPT KILL` has nothing to do. A panic outside the sequencer becomes the script's error, since a client's retries would otherwise end each host in turn. The first comparison with Valkey met one: a large `MGET` asked its missing socket for room.

## The longest stall

All figures are from three cores of a machine with a load average near 100, so single runs vary by a factor of two or more.

`go test ./internal/api/lua -bench .` runs 44 greedy scripts to the limit. The worst takes 15 ms, and an empty loop 1.3 ms. Compiling 64 KiB takes up to 30 ms.

The wrong guess was that the interpreter was the danger, and that a command could have a flat price. These are milliseconds until the reply, on three real nodes, for a script that repeats one command until it is stopped. A trivial script takes 4 or more.

| Script | Flat price | Change | After |
|---|---|---|---|
| `SETNX` on a value of 60 KB | 698, 238, 107 | Pay for the state's size | 21, 5, 11 |
| `ZADD` of 200 scores of `3e-320`, the last one bad | 334, 311, 323 | Pay for numbers that are slow to read | 6, 3, 3 |
| `ZINTERCARD` of 9,000 members | 168, 160, 131 | Pay for members; no second run of a request whose answer is too long (not timed apart) | 35, 32, 32 |
| Compiling 64 KiB of `3e-320` (benchmark) | 166 | Read such literals in the run | Under 11 |

Over 32 such scripts the highest median is now 50 ms, for a new source of 64 KiB, which the app's node compiles too. The next is 39 ms. The worst single run took 180 ms, for a script that then took 39 and 26.

One bound for each script is not enough, since many in a row would starve plain writes. So after a script of over 5,000 steps the host rests from such scripts. They wait among the merge's waiters, and all else passes them. With 50 connections that each send the worst pure script without end, another client's `SET` had a median of 10 to 11 ms (9 when idle), and a 99th percentile of 33 to 39 ms (18).

## Beside Valkey

Commands a second by `valkey-benchmark`, on 10,000 keys, three runs each in turn. Valkey 9.1 syncs each write to one disk. Atoll's three nodes share the three cores with the client, and sync on two. This was before the prices above.

| Command | Connections × pipeline | Atoll | Valkey |
|---|---|---|---|
| `INCR` | 1 × 1 | 226 to 245 | 751 to 1,278 |
| Limiter: `INCR`, `EXPIRE` | 1 × 1 | 221 to 251 | 800 to 1,256 |
| `INCR` | 50 × 16 | 67,000 to 77,000 | 112,000 to 169,000 |
| Limiter | 50 × 16 | 27,000 to 34,000 | 101,000 to 120,000 |
| Sliding window: four commands on a sorted set | 50 × 16 | 9,800 to 11,700 | 63,000 to 89,000 |

A script adds no wait to a write, but a pipeline of them is slower than one of plain writes. Each is a request of its own, so that one's overrun refuses no other; how much of the gap that explains was not measured.

In the host's `BenchmarkCommands` on 2 million keys, five runs each, a plain `SET` took 1.4 to 2.0 µs before and 1.6 to 2.1 after, and `INCR` 1.9 to 2.5 and 1.5 to 2.3. That is too noisy to show 3%.

## Checks

120 storms with scripts passed (`TestScriptChaos`), and 4 million fuzzed sources gave no panic. With the host killed, `EVALSHA` on another node answered after 0.2 s, with no `NOSCRIPT`.

Half of the audit's transactions are now scripts. In one run of its episodes, all 8,003 checks of transactions held. The run still failed: one plain `GET` of a key that no script touches was 2.12 s stale, 3.6 s after four quick splits had healed. Its 15 nodes had three cores, and the cause was not traced.
