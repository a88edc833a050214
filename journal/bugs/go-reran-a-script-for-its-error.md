# The Go client ran a script again for the words of its error

**Found by** a model-run tester of clients (`clients/go-reruns-script-for-its-error-text`).

**How it showed.** A script answered "max number of clients", and one call ran it 118 times.

**Cause.** Any error with those words counted as a node that had turned the connection away.

**Fix.** They count so only while a connection is being made.

**Test.** `TestAScriptIsNotSentAgainForTheWordsOfItsError`.

**Cost.** None.
