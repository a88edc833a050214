# An import made its server evict keys

**Found by** a model-run tester of assumptions, and one of users' reports (row 3.1).

**How it showed.** A Valkey at 77 of 100 MB kept at most 12 of 300 keys, and about 200 were in neither store. The exit code was 0. A dry run did it too.

**Cause.** The import asked for 200 whole values at once, and a server counts waiting replies as used memory.

**Fix.** It asks for sizes first, and then for what fits. It refuses a full server, and fails if the count of evictions has risen. See [the design](../decisions/imports.md).

**Test.** `TestAnImportMakesItsServerEvictNothing`.

**Cost.** Strings are read about 1.5 times as slowly. A server at its limit must be given room first.
