# Counts after different deadlines add up

**Problem.** Each side of a split sets its own deadline on a limiter, ends it, and counts on in an era named after it. The greater era replaced the other, though the manual says that such counts add up.

| Option | Verdict |
|---|---|
| Number the eras | Rejected [before](expiry.md): the busier island wins. |
| Add all running eras | Not built. A window that one side has ended, and the other has renewed or not yet swept, would count in the next. |
| A chore moves the loser's count to the winner | Not built. Answers are wrong until it runs, and it costs a write for each key. |
| Rename an added tally's origin after its era | Not built. Each store keeps every origin that it has met, so a merge would leak one for each key. |
| An era names the counts that have ended before it, and an added tally names its era | Chosen. |

The earlier objection was that a version would fall when an added window ends. A forked counter's version is now that of its greatest era, followed by the ranks of the lesser ones, as for a collection.

The first version had the lesser eras' totals in it. After 3,114 random histories, an aged loser then changed the version. Such a loser now ends instead of leaving the state that is listed.

A window is still a conflict, and not added, if it follows an uncertain write of the key, or if the greater era has since ended windows of over four other origins.
