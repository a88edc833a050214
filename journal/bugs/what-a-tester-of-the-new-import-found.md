# What a tester of the new import found

**Found by** a model-run tester of finished fixes. The first two came with the rewrite.

| How it showed | Cause | Fix |
|---|---|---|
| A second import of a large list that had gained one item filled the store, and left old and new items together | A list's places come from its digest, so all were new. Room was checked only for a change of type | Any large key with a surplus checks the room for the members that it lacks, and is otherwise left as it was, and named |
| A list expired between a cut run and the next. That exited with 0, and the part stayed until the year 8888 | The mark of an unfinished key takes the place of its deadline, and expired keys were never looked at | A run removes the unfinished parts of its expired lists and streams |
| An app's `EXPIRE` wipes that mark, so `--keep-existing` passes a part | The same mark | **Open.** So is a part of a server's key that has gone between two runs. Both need a mark that is no deadline |

**Tests.** The cases `import-of-a-grown-list-fills-the-store` and `cut-import-leaves-an-expired-list-until-8888`, which failed before and which CI runs. `apps-expire-makes-half-an-import-pass` is expected to fail.
