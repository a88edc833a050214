# A shorter manual

Each fix had added its exception to the users' pages, and its line to the changelog. A newcomer could not tell a rule from a case that needs three islands and a wrong clock.

| Words | Before | After |
|---|---|---|
| Users' pages | 20,125 | 17,700 |
| `docs/internals/edge-cases.md`, new | | 2,100 |
| The changelog | 6,061 | 2,700 |
| Known issues | 3,732 | 3,330 |

So most of the gain in the users' pages is text that moved, and little of it was repetition.

| Option | Verdict |
|---|---|
| Shorten each sentence | Not done. Earlier cuts of that kind made the private shorthand that readers could not follow. |
| Delete the rare cases | Not done. They are true, and someone will meet each. |
| Move them to one page, linked from where they were | Chosen. |
| Move the guarantees' table of exceptions too | Not done. It has over 700 words, but a promise must stand beside its exceptions. |

The changelog keeps every step and way back, and gives the rest in summary. The known issues are grouped by when they strike, and like rows are joined. None was dropped as fixed, since none was tried again.

"Doubt" is gone from the prose. A write is *uncertain*, and a resend is *suspected*. The code still has the word. "Stock" now means only a count.

Checking the pages against the code found three faults in them. The way back from an upgrade did not say that a list stops the restore. The upgrade's steps replaced a program that the package does not run. The wrong four warnings were called critical.
