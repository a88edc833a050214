# `+atoll.peek` read collections that its user was forbidden (4.1)

**Found by** a model-run tester of users and rights.

**How it showed.** A user with `-@hash +atoll.peek` got NOPERM for `HGETALL`, and every field from `ATOLL.PEEK`. Under 0.5.0 it saw only the type.

**Cause.** 0.6.0 added members to the answer, and let a grant by name stand for the right to read them. That grant had only ever given strings.

**Fix.** The members need the right to the Redis command that reads them all.

**Test.** `TestPeekingByNameShowsNoMembers`; the case `guards/peek-by-name-reads-forbidden-collections`.
