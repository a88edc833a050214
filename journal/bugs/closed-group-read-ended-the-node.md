# A closed connection's `XREADGROUP` ended its node

**Found by** a model-run tester of clients (`clients/closed-group-read-crashes-node`).

**How it showed.** A consumer read two streams and closed, after its machine had deleted one. The node panicked.

**Cause.** The ops of one stream were [left out](closed-command-was-cut-in-half.md), and the reply was still worded for both.

**Fix.** No reply is worded for a request whose ops were changed. Its client has gone. That replaces a check which only transactions had.

**Test.** `TestWhatIsLeftOfACommandThatARivalHasOvertaken`.

**Cost.** None.
