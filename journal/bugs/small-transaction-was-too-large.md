# A transaction within the stated limits was called too large

**Found by** a model-run tester of plain use (`plain/small-transaction-called-too-large`).

**How it showed.** 100 `HSET`s of ten fields, 513 `SADD`s or 147 `SMOVE`s were "over 1024 commands".

**Cause.** A request had room for 1,024 ops, and each member takes one.

**Fix.** At feature level 2 it has room for 12,288, which holds 1,024 `HSET`s of eleven fields. Past that, the error names members.

**What failed.** With only the limit raised, members of a long key got `TRYAGAIN` for ever, and the epoch rose in one of one runs on three busy cores. Their keys now have a limit with a final error, and the extra ops are paid for from [the request's work](../decisions/work-of-a-request.md).

**Tests.** `TestMembersDoNotCountAsATransactionsKeys`, `TestOnlyAnUpgradedMeshGetsARequestOfOver1024Ops`.

**Cost.** None for smaller requests. The largest take 0.3 to 0.4 s from end to end, with four nodes on three cores.
