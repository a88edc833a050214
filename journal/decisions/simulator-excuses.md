# What the simulator excuses

## The problem
Release 0.1.0 passed 120,000 seeds and still served stale reads. The simulator hid them in two ways. Its checker sees only the keys that clients
happen to read, and it was told that much more was a split than really was. Its faults also never let a feed fall behind, so a wrong exemption
seldom had anything to exempt.

## Options
- **Only tighten the checker.** That was done too, but it cannot see who holds a record, so it must allow every choice that fits. It found a
  `fresh-reads` fault in 78 of the 1,000 seeds below, and some of those were an uncertain write that came late, not staleness.
- **Judge records.** The simulator knows each record, who has it, and which packets pass. This found 211. It is not visible in a profile, and a
  seed still costs about 1 CPU second. Chosen, beside the checker.

## Seeds 1 to 1,000 on the product of fbb16dd, with the new rules and faults
228 fail. A seed can count in several rows. Of CI's 40 seeds, 6 fail by records.

| Finding | Seeds |
|---|---|
| Stale by records | 211 |
| `fresh-reads` | 78 |
| `one-order` | 42 |
| `one-host` (mostly the swap to 600 ms) | 17 |
| `session-forward` | 15 |
| `no-lost-write` | 3 |
| Two hosts that were not lately apart | 2 |
| Other invariants, waits, convergence | 0 |

With the old faults alone, a first version of the check by records failed 22 of 200 seeds.

## Excuses removed
- A bad disk made turmoil, which waived freshness and order everywhere. It now excuses waits only.
- Any pause counted as a split. Now only a real split counts, and only if it takes every holder.
- `OutagePerFault` restarted a write's 5 s at any change of its island. The strict checker has its own narrower rule, and ignores it.
- A detour made 3.5 s of turmoil. It now lasts until packets cross the new path, and never affects the check by records.

## Excuses that stay
- A write refused for want of records that its island lacks: to serve it would be to go backwards.
- A bad disk excuses waits on all nodes, not just on those that depend on it. The checker's spans have no nodes.
- After a detour the checker allows 5 s to settle, and so two hosts. A break of any length may make two hosts.
- Two nodes that both move and know only dead addresses are apart.
- New: a full link excuses waits, by a fluid model of the records' sizes and half the link's rate.
- New, and not an excuse by the brief: a wait of over 5 s on a thin or long link that is not full is counted, and does not fail the seed.
  That was 0 of the 1,000 seeds above, and 6 of 1,500 and 3 of 900 on later commits. One cause was a 1 Mbit/s link with 100 ms and 5% loss, which had no other fault.

## Where the rule's wording was not enough
1. "The host was across a real split" would excuse two paused leaders while a healthy keeper has the write. A merge now also needs a moment at
   which no holder was on the reader's side.
2. A node that gets a record only after it has left the reader cannot end the reader's waiver: the reader could not know.
3. A heal of 50 ms reaches nobody. A break ends after three packets each way, plus one round trip of the mesh and 100 ms.
4. The other side's host saves for a moment after a heal. Those writes belong to the merge, for 2 s. At first I denied that to a node that had
   been in the same epoch before the split, which raised false alarms.
5. A pause of 10 ms cannot restart a node's count, since no process notices it. Pauses of up to 2 s are left out of the count instead.

## Open: a node that restarts inside a long split
By the rule it must refuse for 2 s. The first version of the new barrier took its host's word instead, and served within 0.1 s. That was about 45 of the
56 stale seeds in 900. `-witness` allows it: a break of over 2 s is real for a node once it is real for another in its island.

## Wrong guesses
I expected a node's token only to grow, and to cover every dot of a state that it shows. Neither is so: a copy that never served may be dropped, and
a record can carry a state whose own records are elsewhere. The invariant is now that the token covers all that the store offered to apps.
