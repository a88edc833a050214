# An aborted script replaced its app's next `SET`

**Found by** a model-run tester of clients (`clients/aborted-script-replaces-later-write`).

**How it showed.** An app aborted an HTTP request with a script, and saved the key on another connection. The script ran last, and the saved value was in no history.

**Cause.** A script cannot be put before another write key by key, so it always ran last.

**Fix.** It is left out whole if a plain `SET` or `DEL` of one of its keys has got ahead. In the case, 0 of 20 values are now lost.

**Test.** `TestWhatIsLeftOfACommandThatARivalHasOvertaken`.

**Cost.** Such a script's other keys are not written.

## An aborted add put back a popped member

The case still failed, since the node did not follow which members a host picks. Leaving out every add behind a pop would drop the jobs of producers that write and close.

**Fix.** A node keeps the hashes of the names in a pop's answer. A closed client's add waits for the pops that have got ahead of it. Each member that they took then counts as deleted by a rival (`guard/pops.go`).

**Test.** `TestADepartedClientsAddDoesNotPutBackWhatAPopThatGotAheadHasTaken` failed for each kind of pop.

**Cost.** The app's node decodes each pop's answer once more, and keeps up to 2 KiB of it.

**What failed.** At first a removal by score covered its whole range. But a worker reads the range before it removes it, and had not seen the new job. A model-run tester lost 30 jobs of 500 in that way (`clients/closing-producers-jobs-vanish`).

**Left.** Removals by range name no member, so they are not followed, nor are names after the first 256. Neither is a pop that came over 10 ms before the add, since a worker that puts its job back sends the same packets.
