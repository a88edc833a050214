# An aborted script replaced its app's next `SET`

**Found by** a model-run tester of clients (`clients/aborted-script-replaces-later-write`).

**How it showed.** An app aborted an HTTP request with a script, and saved the key on another connection. The script ran last, and the saved value was in no history.

**Cause.** A script cannot be put before another write key by key, so it always ran last.

**Fix.** It is left out whole if a plain `SET` or `DEL` of one of its keys has got ahead. In the case, 0 of 20 values are now lost.

**Test.** `TestWhatIsLeftOfACommandThatARivalHasOvertaken`.

**Cost.** Such a script's other keys are not written.

**Left.** The case still fails: an aborted `ZADD` puts back a member that a `ZPOPMIN` which got ahead has taken. The node does not follow which members a host picks. Leaving out every add behind a pop would drop the jobs of producers that write and close.
