# Dismissing and removing history

## The problem
History is a set that only grows, in a file that is only appended to, and nodes compare a sum over it. Removing an entry on one node
would let the next parcel bring it back, or leave the sums apart.

## Dismissal
It is one more entry: the loser's base, and how many increments it had. Reads drop what it names. Naming the base alone would hide, for good,
increments that a third island brings later, so those make the entry show again.

The host looks the entry up on its loop, at 16 µs for each entry on disk. A lookup on the app's node would spare it that, but two apps could then both
restore, and a repeat would overwrite later writes.

## Removal by age
None of the rejected options was built.

| Option | Why not |
|---|---|
| Each node drops by its own clock and setting | Nodes would never agree at the edge, and one with the setting off would differ for good |
| The host dismisses each old entry | It must find them, which reads all history, and it frees nothing |
| A sum for each hour, so the fingerprint ignores what is past the horizon at once | A larger index and a coarse step, to save a few seconds of disagreement |
| The host saves one horizon; nodes hide at once and copy the rest to a new file | Chosen |

The copy takes 1.9 s for 2 million entries, so the horizon moves by an eighth of the age, and not all the time.

Age counts from the loser's write. The time at which it lost is recorded nowhere, and differs between nodes.
