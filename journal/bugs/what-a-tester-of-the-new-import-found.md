# What a tester of the new import found

**Found by** a model-run tester of finished fixes. The first two came with the rewrite.

| How it showed | Cause | Fix |
|---|---|---|
| A second import of a large list that had gained one item filled the store, and left old and new items together | A list's places come from its digest, so all were new. Room was checked only for a change of type | Any large key with a surplus checks the room for the members that it lacks, and is otherwise left as it was, and named |
| A list expired between a cut run and the next. That exited with 0, and the part stayed until the year 8888 | The mark of an unfinished key takes the place of its deadline, and expired keys were never looked at | A run removes the unfinished parts of its expired lists and streams |
| An app's `EXPIRE` wipes that mark, so `--keep-existing` passes a part | The same mark | A stream that has some of the import's entries, lacks its last and has seen no `XDEL` is named, with exit 1. **Open** for a list, whose part is what `RPOP` leaves, and for a key that has changed or gone on the server between two runs. Those need a mark that is no deadline |
| `--keep-existing` deleted a group that an app had made on an unfinished stream, with exit 0. It came with the rewrite | Only an added entry counted as an app's write | A group's rows count too. The stream is finished around them. It is named if the server has a group of that name, and left and named if the server's key has changed. An `LSET` on a list's part, which had the same fault, stays too |
| One field of 6 MiB among small ones made a server with 3 MiB free evict up to 1,984 of 2,001 keys | Pages went by the mean size of a member | If the server may lack the room, `HSCAN NOVALUES` and `HSTRLEN` go first. **Open** for other types, for a field's name, and for servers without `NOVALUES`: nothing gives those sizes |

**Tests.** The cases `import-of-a-grown-list-fills-the-store` and `cut-import-leaves-an-expired-list-until-8888`, which failed before and which CI runs. So did `apps-expire-makes-half-an-import-pass`, `keep-existing-destroys-an-apps-group` and `one-huge-member-makes-the-server-evict`. In test/compat: `TestASecondRunKeepsTheGroupThatAnAppHasMadeOnAPart`, `TestASecondRunKeepsAnItemThatAnAppHasSet` and `TestAPartOfAStreamIsKnownWithoutItsMark`. `apps-expire-makes-half-a-list-pass` and `one-huge-item-makes-the-server-evict` are expected to fail.

**Also open, from reading the code.** If the server's key has changed between two runs, the old part is replaced. An `LSET` on it then goes too, as does a stream's write that comes between the run's look and its first write.

**Costs.** `--keep-existing` reads each large stream that is present. A large hash on a server that is short of room takes one `HSTRLEN` for each field.
