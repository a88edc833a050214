# A polite stop took over 5 s, or stayed standby

**Found by** model-run testers of stress and of the operator's tools (`test/cases/operating/slow-stop-with-timeout.py`, `test/cases/operating/sigterm-stays-standby.py`).

**How it showed.** With `--timeout 20s` and a client that read nothing, a stop took 20 s. A standby whose other neighbours were caches stayed in office until it exited, after 5.01 s, and writes elsewhere ended uncertain.

**Causes.** The app port waited a whole timeout. A stopping node advertises itself as a cache, so its rank won the tie with real caches. The wait to be relieved was itself 5 s.

**Fix.** Commands that are open after 3 s are answered as out of time (`internal/server/stop.go`). Any node that stays is a better standby than one that stops. The wait to be relieved is 4 s.

**Tests.** `internal/server/stop_test.go` and `TestAStoppingStandbyHandsOverToACache`.

**Cost.** A node that is slow to be relieved leaves a second sooner.
