# An aborted script replaced its app's next `SET`

**Found by** a model-run tester of clients (`clients/aborted-script-replaces-later-write`).

**How it showed.** An app aborted an HTTP request with a script, and saved the key on another connection. The script ran last, and the saved value was in no history.

**Cause.** A script cannot be put before another write key by key, so it always ran last.

**Fix.** It is left out whole if a plain `SET` or `DEL` of one of its keys has got ahead. In the case, 0 of 20 values are now lost.

**Test.** `TestWhatIsLeftOfACommandThatARivalHasOvertaken`.

**Cost.** Such a script's other keys are not written.

## An aborted add put back a popped member

The case still failed, since the node did not follow which members a host picks. Leaving out every add behind a pop would drop the jobs of producers that write and close.

**Fix.** A node keeps the hashes of the names in a pop's answer, or the range of a removal by score. A closed client's add waits for the pops that have got ahead of it. Each member that they took then counts as deleted by a rival (`guard/pops.go`).

**Test.** `TestADepartedClientsAddDoesNotPutBackWhatAPopThatGotAheadHasTaken` failed in four of its six stories.

**Cost.** The app's node decodes each pop's query and answer once more, and keeps up to 2 KiB of it.

**Left.** `ZREMRANGEBYRANK` and `ZREMRANGEBYLEX` are not followed, nor are names after the first 256. Neither is a pop that came over 10 ms before the add, since a worker that puts its job back sends the same packets.
