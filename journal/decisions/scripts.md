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
