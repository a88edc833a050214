# The string of a site that was founded apart lost to an earlier set

**Found by** a model-run tester of the fixes. No release had it.

**How it showed.** After a file was carried in, 243 of 300 later `SET`s had lost to the mesh's sets.

**Cause.** `floors.outlived` had begun to judge a string that meets a bare head. It went by the shared table of freed times, which takes other keys' deletes for its own.

**Fix.** Undone: only a key with no sibling is judged. The change is in [the patch](../decisions/residue-of-dropped-lives.patch).

**Test.** The case `merges/founded-apart-string-loses-to-an-earlier-set`.

**Cost.** A written-off site's string that had lost comes back, if the site renews it while the reply to its file is on its way. `TestOpenAWrittenOffIslandsWritesMissWhatWasFreed` shows that.
