# Small faults of rights and input (4.14)

**Found by** a model-run tester of users and rights. A tester of the clients found the fourth. Most have a case in `users/`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Over HTTP, `{"rpush": [null]}` pushed an empty item, and half a surrogate pair became U+FFFD | Go's decoder makes up a value | Every JSON body is checked in one place, so also a script's arguments and a stock's shares | `TestNoValueIsMadeUpForABadItem` |
| A user with `%W~log` was refused `LTRIM` | Rights went by the ops inside a command, which read | Writes that answer only with a count need only the right to write, as in Redis | `TestAWriteThatShowsNoValueNeedsNoRightToRead` |
| A password file with a byte-order mark locked apps out | The mark was part of the password | It is dropped, also from a secret | `TestAByteOrderMarkIsNoPartOfAPassword` |
| That user was still refused in `ATOLL.EXEC`. One with `+@read +@write` could not `PATCH` away a hash's deadline | The transaction's ops were judged again, after its commands. `PATCH` fell back on `GETEX` | Only the commands are judged. `PATCH` falls back on `PERSIST` | The same test, and `TestAUserWithNoTransactionsCanTakeAHashsDeadlineAway` |
| The slow log kept a refused `CONFIG SET requirepass`, an error quoted a secret that was given as a file's name, and `--show-settings` printed a URL's password | Each printed what was typed | Each hides it | `TestTheSlowLogIsShortAndHoldsNoPassword`, `TestNoSecretIsPrintedFromTheWrongPlace` |
