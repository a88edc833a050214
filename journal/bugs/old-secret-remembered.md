# The old secret went on working after a change

**Found by** a model-run tester of the operator's tools (`test/cases/operating/old-secret-remembered.py`).

**How it showed.** After both steps of `atoll new-secret --help`, a lost machine with only the old secret joined, read and wrote.

**Cause.** The folder remembered `--old-secret-file` like any other flag, so the second restart recalled it.

**Fix.** That flag is for one run, and is dropped from a `settings.json` that has it.

The same trap was next door: a remembered `--secret-file` wins over `ATOLL_SECRET`, so an operator who changed the secret by the environment changed nothing. A node now refuses to start when its secret and its old secret are the same.

**Tests.** `TestAnOldSecretIsForOneRun` and `TestMistakesAreNamed`.

**Cost.** A node that restarts during the first round needs the flag again.
