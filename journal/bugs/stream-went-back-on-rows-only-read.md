# In a merge, a stream went back on its own command's answer

**Found by** a model-run tester of the clients.

**How it showed.** `XGROUP CREATE` gave `BUSYGROUP`, and the same connection then got `NOGROUP`. `XACK`, `XDEL` and `XTRIM` were confirmed, and their entries were still there.

**Cause.** The host logged the rows that a stream command wrote or gave out, for a keeper that lacked them. It left out those that the command had only read, and those that it had had to ask the other side for.

**Fix.** It logs each entry and group's row that a command looks up. An `XTRIM` goes by all entries, so it follows the rule for other types' ranges.

**Cost.** In a merge, an `XTRIM` of a large stream that has changed waits for the app's own site, and not only for the host.

**Left.** An `XADD` with `MAXLEN` shows only what it removes itself, so its site can have more entries until the merge ends. Refusing it would stop capped streams.

**Test.** `TestAStreamDoesNotGoBackOnACommandThatOnlyReadItsRows`; the case `stream-read-goes-back-on-own-commands-answer-in-a-merge`.
