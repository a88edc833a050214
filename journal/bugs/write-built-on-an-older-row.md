# After a thin link failed, a write built on an older row than its app had seen

**Found by** a model-run tester of the mesh (`test/cases/mesh/member-put-back-is-lost-after-thin-link-fails.py`).

**How it showed.** An app behind a thin link popped a job. The link failed, and the app put the job back with `ZADD NX`. That answered 0, and after the merge the job was in neither the set nor its history. A script, a `RENAME` or a plain read of the collection set up the same loss.

**Cause.** A node that serves through another remembers the states of the keys that a command names. Those commands name only the head. The site's new host got that head, and ran the write on the row in its old copy.

**Fix.** Every answer that can show an unnamed row leaves a trace: the records behind the head that it showed (`role/cache/traces.go`). Only the kinds of op that are known to use no other row are exempt. A later write to that collection needs a source with those records, unless the node has the row's own state from that head or a later one. The keepers behind a thin link share the traces of what the site has saved, from feature level 2. A write that waits for such a source holds up the rest of its lanes.

**What the first fix broke.** A model-run tester of the fix found that a crew which had read its own position by name could not write it after the cut (`test/cases/mesh/cut-site-cannot-write-positions-it-has-read.py`). Behind a thin link, such a read now brings the states of the rows that it names, and leaves no trace of the collection. Another found that `HEXISTS` then filled the link with values, so that read still leaves a trace.

**The option that lost,** on paper. The keeper could send every row that has changed since the site's copy, which would also let the site read the collection. A store has no index of a collection's deleted rows, so it would need one, at a cost on every write of a member. It is still the way to end the refusals below.

**Cost.** A site that is cut off behind a thin link now refuses writes to the other members of such a collection until the link is back. It refused the reads already. Writes to rows that it knows, to collections that it has only used by name, a plain `XADD` and `DEL` go on. A cache keeps one more entry of about 50 bytes for each row written and each collection read. Strings pay one test of the op's kind.

**Tests.** `TestNoWriteBuildsOnAnOlderRowThanItsSiteHasShown` failed in all 23 of its forms without the fix. `TestACutOffSiteGoesOnWritingTheRowsThatItKnows` bounds the refusals.
