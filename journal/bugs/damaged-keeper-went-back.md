# A damaged keeper went back beside a stale one

**Found by** a model-run tester of storage (`test/cases/disks/damaged-keeper-goes-back-beside-a-stale-one.py`).

**How it showed.** A keeper showed a value, and damage then took its record. It started beside a keeper that had been off, logged the loss, and served the value from before.

**Cause.** A damaged copy was whole again once it had caught up with any whole host.

**Fix.** What its files say that it held is now a floor for its own apps, as after a crash on an old disk (`internal/role/member/mend.go`). If they cannot tell how far they went, it must also meet the host or the standby of its last epoch. Both outlast a restart. The node still votes, hosts and serves other nodes.

**Test.** `TestADamagedKeeperDoesNotGoBackBesideAStaleOne`. Two older tests and a case had required such a keeper to serve its apps old keys while the other holder was off. They now require that of the other nodes, and that this one refuses.

It cannot serve them. A lost frame that set the key, and one that did not, leave the same files, and the old value is wrong after the first.

**Cost.** Until a holder returns, that keeper's apps get only a plain `SET`, and strings that have been set since.
