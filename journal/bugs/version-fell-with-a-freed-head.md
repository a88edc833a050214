# A string's version fell when another island freed the head beside it

**Found by** reading the code.

**How it showed.** A hash had been deleted long ago. One island freed its marker, while another set a string there. The merge kept the value and lowered its version.

**Cause.** A string's write kept any head, and its version lists the head. The free took that head away.

**Fix.** If a write puts a string beside a head that has no life, and is older than the floor's time for blank bases, the next record writes that head anew. The free has not seen that copy, so the merge keeps it. No host can be freeing a later head, since that takes four more rounds. An increment of such a key already had a blank base, whose version leaves the head out.

| Option | Verdict |
|---|---|
| Leave every lesser head out of the version | Tried earlier. One version then named two values. |
| Have the cell name the head that it leaves out | One more field, which each later write and each new life must carry. |
| Have the write replace such a head | Built first. That is a free which waits for no round, so it lowered the version of a third island's write that had kept the head. `TestEverySavedWriteIsAccountedFor` found that. |

**Test.** `TestAStringsVersionDoesNotFallWhenAnotherHostFreesTheHeadUnderIt`.

**Cost.** One more record for such a write, at most once in two rounds of the floor.
