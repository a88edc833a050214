# A recovery was noticed too early, too often, or overruled

**Found by** a model-run tester of `atoll recover`. Each has a case, and a test in `sim/recover_test.go` that fails without its fix. The first needs a lone cache and a lossy network: 20 seeds of a large mesh did not show it.

| Case | Cause | Fix |
|---|---|---|
| `disks/cache-misses-recovery`: a cache kept a lost value | A proof overtook its opening, so the old host's records still seemed in reach | Only the followed epoch's proofs count |
| `sessions/recovered-mesh-cache-goes-back`: a restarted cache went back | Each start took an old recovery for a new one | What a run inherits names the recoveries that it has dealt with |
| `disks/recovered-keepers-refuse`: the recovered keeper refused reads | Neighbours told it again what its lost disk had shown | Such word is void unless it names every recovery |
