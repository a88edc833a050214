# A gateway's new address warned of a dead path for good

**Found by** a model-run tester of paths (`test/cases/operating/new-address-raises-dead-path`).

**Cause.** Behind NAT a node goes on advertising its old address. That had answered once, so it counted as a spare path that had died.

**Fix.** An address that a link leaves for one that it has known for under 2 s does not count until it answers again (`link/paths.go`).

**Test.** `TestANewAddressIsNoDeadPath`.

**Cost.** A radio that dies just as another address appears gets no warning.

**On the way.** Asking whether the new address was given failed on some seeds: the advert that gives it can come before the move.
