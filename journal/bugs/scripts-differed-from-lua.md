# Scripts gave other numbers than Redis, or stopped halfway where it goes on

**Found by** a model-run tester of plain use (`test/cases/plain/scripts-differ-from-lua.py`).

**How it showed.** `math.floor(27^(1/3))` gave 2. A transfer failed at 200 nested calls, and kept its debit.

**Cause.** Go's mathematical functions are not rounded as the C library's are. And what only Atoll refuses was an ordinary error, which keeps earlier writes.

**Fix.**
- Those functions work with twice the precision (`lua/precise.go`). A seeded `math.random` draws what Redis's does.
- Only steps limit the depth of calls, and that limit undoes the script.
- A script that ends for want of `cmsgpack` or the like, or at a limit on patterns or replies, is undone too.
- `cjson.decode` takes what cjson does. `big_number`, `verbatim_string`, `math.mod`, `string.gfind` and `table.foreach` work.

| Results that differ from Valkey 9.1's, of 5,000 | Before | After |
|---|---|---|
| `pow` | 3,841 | 9 |
| `log10` | 930 | 0 |
| Each of the other twelve | 246 to 1,761 | 0 to 14 |

A model-run tester of the fix found that script after script then drew the same number (`test/cases/plain/scripts-draw-the-same-number.py`). Their seeds are consecutive, and that generator does not mix its seed. It is now mixed first. The same tester found that a missing function, such as `redis.set_repl`, and a write by `GEORADIUS … STORE` escaped the undoing (`test/cases/plain/script-that-only-redis-runs-keeps-half.py`). Both now count.

**Tests.** `TestScriptsInARowDrawOtherNumbers`, `TestScriptsThatOnceDifferedFromRedis` and `TestWhatOnlyRedisHasLeavesNoScriptHalfDone`.

**Cost.** Each such function takes 12 more steps; a power takes about 0.4 µs. An endless recursion can no longer be caught by `pcall`.

**Left.** The C library itself does not always give the nearest number, which is the likely cause of the rest. RESP3 clients get those two replies as plain strings.
