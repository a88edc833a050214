# A `RENAME` lost a saved member of a set

**Found by** a sweep of unused seeds: `TestCollectionsUnderChaos`, seed 740000058 on 1b760035. Seed 760000178 on 90d13d17 fails alike. We guessed that the member was only listed as a conflict. It was nowhere.

**Cause.** One island adds a member. In another, a node renames the set after its own uncertain add, which [beats all earlier adds](delete-after-doubt.md#a-member-of-a-set). After the merge the member's record is live, but its stamp hides it, so it is listed as a conflict until the host archives it. A second `RENAME` came before that. It did not copy the hidden member, and its delete named every live record as seen. The earlier entry had called that harmless for a `DEL`, and had not thought of a `RENAME`.

| Option | Verdict |
|---|---|
| The head notes which records each delete saw under which least stamp | It needs a list that grows, or makes false conflicts. A string's state has no room for it. On paper. |
| Every query at the host waits until the rows are archived | Rows are tidied at 20,000 a second in the order of their keys, so a pop could wait behind another key's million. On paper. |
| A write to the set's key first archives them | Chosen. The store has an index of them, since other hidden rows can stay for as long as a node is away. |

One write archives 8 KiB of row keys, or about 600 short ones. With more, a request that moves or reads members gets `TRYAGAIN` until the host has tidied them.

**Left.** A plain `DEL` or `SET` drops those beyond that bound, and an expiry drops all that are not yet archived. Each would have removed the members too, had they not been beaten.

**Tests.** `TestAnAddThatADelHasBeatenOutlastsTheNextWriteOfItsSet` lists no conflict without the fix. `TestNoRenameLosesAnAdd` loses one in 33 of 500 random histories without it, and in none of 10,000 with it. Both seeds pass with it, each on its own commit.

The storms' judge had accepted a listed member below any node's doubt. It now needs a `RENAME` that may have run, from the node that had the doubt, and after it.
