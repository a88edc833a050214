# /readyz said 200 while a stopping node refused every read

**Found by** a model-run tester of the operator's tools (`test/cases/operating/ready-while-stopping.py`).

**How it showed.** After SIGTERM the app port was closed, and `/readyz` gave 200 until the process ended.

**Cause.** Readiness looked only at the mesh side, which goes on for the handover.

**Fix.** The node is unready from the moment that it closes its door.

**Test.** `TestAStoppingNodeIsNotReady`.
