# One set of rules, and an upgrade by a split and a merge

**Problem.** Release 0.5.0 ran beside 0.4.0. For that it had 33 features that waited for a [level](feature-level.md), and five checks of the wire version. A host had two sets of rules, and each fix had to be right under both. Three known wrong answers needed a mixed island, and no fix was possible for them. Merging by lives would have added a third set.

## Options

| Option | Verdict |
|---|---|
| Freeze the old rules beside the new, and let a state's form pick its rule | Not built. By the design's estimate it freezes 1,446 lines, and the old losses last until the last site is upgraded. Its own greatest risk was a late old write beside a new one. |
| Require level 2, and run beside 0.5.0 only | Not built. It deletes the old checks, and then needs new ones for lives. |
| Stop the whole mesh | No. Sites can be cut off for weeks, and the mesh must not stop. |
| Link to no earlier release, and convert old data as it is read | Chosen. The product already has to survive a split of any length, with restarts in it. |

The change itself is two numbers: the oldest wire version is 8, and a folder needs level 3. The first deletion took 194 lines of the product, net, and 216 of its tests and cases. The branches inside `data/record` went with its rewrite.

**Who is left.** A node's claim of the level that it reads was already passed on and saved. A known node with no claim of level 3 has yet to be upgraded, so the status needed no new message. A site that was founded apart brings level 3 with it, and that list then empties early. The nodes still show as out of reach.

**A standby's tail** needed nothing either. A restarted standby offers it to its next host. `upgrades/standby-brings-its-tail` has a write that only that tail holds.

## What it costs

`upgrades/site-by-site-under-load` ran nine nodes in three sites, from 0.5.0, with 12,485 saved writes of every type. The host's site was killed, and another returned late. No write was lost or doubled, and no conflict was listed. Each site's writes paused for 2.4 to 2.6 s, and the mesh as a whole never did.

- During the upgrade there are two islands, so both can grant a lock.
- A site's nodes restart together. In a mesh of two or three nodes, some cannot serve until the rest follow.
- The way back was a restart, and is now a backup and a restore (`upgrades/site-goes-back`). That adds no counts, and brings deleted keys back.

**A wrong guess.** I meant to start the fixtures' folders as they are. Since format 6 a node notices a copied folder, and waits for a whole host, so the test runs `atoll recover` first.
