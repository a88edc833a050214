# Pins: outranking a write in doubt without a new base

**Problem.** A floor lets a later `SET` outrank its session's uncertain write, since a `SET` makes a new base. A change of deadline keeps the old base, so the uncertain write won the merge. A change of a member did make a new base, and so escaped other apps' later writes too. A test of all ordered pairs of writes across a split failed 3,815 plays, leaving out streams. Some of those were faults of its first judge.

| Option | Verdict |
|---|---|
| A new base for a deadline too | The other side's increments go to the history. A rate limiter's uncertain script would be enough. On paper. |
| Carry the deadline onto the winner, as with increments | If the uncertain `SET … EX 5` has ended, no value is left to persist. On paper. |
| Write all members again, so that an uncertain `DEL` loses whole | It has no bound, and undoes other apps' deletes. On paper. |
| Keep the base, and rank it at the floor | Chosen (`record/pin.go`). |

Siblings on one base fold as before, pinned or not. A pin beats only what is stamped below the floor. A pin from a change of deadline also gives its deadline to such siblings.

A `SET` below the floor can replace increments that a pinned counter has counted, so its count of increments can fall. Its version therefore [lists all its siblings](../bugs/nodes-differed-on-a-pinned-version.md).

**What the property tests found.** In 15,000 random histories, one version fell: a claim below the pin made a counter of a text, and then went. Such a claim no longer does that, and 40,000 histories then passed. Increments that a third island had archived were hidden once their base won again, and are now listed.

**Cost.** A base takes 8 bytes more while it is being worked on. The host's best of three runs on 2 million keys went from 2.03 to 1.99 µs for a `SET`, and from 2.18 to 2.07 for an `INCR`. The worst `SET` went from 2.36 to 3.62, on a shared machine. Only pinned keys are larger in the store and the feed. Adopting a conflict in another island can raise a pinned key's version with no change of value.

**Left.**
- If an uncertain write that gives a collection's key another type loses to a later write of a member, the old members are still gone.
- If another app writes a stream after the floor, the deleted stream keeps the uncertain entry.

**Since then.** [Timers have stamps](../bugs/uncertain-expire-ended-later-members.md), and a pin [says whose the doubt is](../bugs/renewal-after-a-script-undid-a-delete.md).
Pins also protect [counts](../bugs/uncertain-write-ended-a-later-count.md) and [groups](../bugs/uncertain-group-command-undid-a-later-one.md).
