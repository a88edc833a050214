# Atoll's own commands ignored the categories of types

**Found by** a model-run tester of users and guards (`test/cases/guards/own-commands-escape-type-categories.py`).

**How it showed.** A user with `-@hash` exported and changed hashes. `+@write` granted `ATOLL.RECLAIM`.

**Cause.** Those commands were only in `@read` or `@write`.

**Fix.** Each names the command of Redis that it stands for, by the type that it touches, and needs that right too (`api/server/rights_own.go`). Putting them in the categories instead would have given `+@string` users new commands.

**Tests.** `TestEveryOwnCommandSaysWhatItStandsFor` fails for a command with no row. `TestOwnCommandsKeepToTheCategoryOfEachType`.

**Cost.** A user with `+@all -set` loses `ATOLL.FILL`, and so on, unless it is granted by name. An export fails at a type that its user may not read.
