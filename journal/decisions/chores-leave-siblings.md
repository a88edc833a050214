# A chore leaves a key's siblings as they are

[Lives](lives-of-collections.md) have replaced this design.

**Problem.** Three sites write one collection, and then meet in each of the six orders, with the host's tidying in between. In 26 of 1,500 random histories the orders gave different members or deadlines. The join was not at fault: the same records give one result in any order. The chores were, since they wrote records that depended on who had met so far.

Two other bugs had the same cause: a dismissed score came back, and a replaced value was listed.

## What the chores did

1. **They replaced siblings.** A log had at most one sibling, with its last dot. So any record of a host had to replace its own log's write with a copy, and most replaced all. That folded two heads into one before a third of another type could rank between them. It dropped a losing head that would have beaten the third. And the copy outlived an island's write that had replaced the original.
2. **They marked a head as empty,** if the other side's `DEL` had seen all its members. That dropped its deadline.
3. **They ended rows that had lost with their head,** though a third site may hold a later write of that head, which wins.

## Options

| Option | Verdict |
|---|---|
| The winning head remembers the rank of the other type that it has beaten | Not built. A chore's fold still hides the lesser heads' ranks. And one site's own use of a name for two types would make conflicts of another's adds. |
| A copy names its original, and the join drops it with that | Not built. A row's copy needs a head that names it, so a `DEL` that saw only the original misses it. |
| A chore advances the context, and leaves the siblings | Chosen for 1. The join already asks whether the other state has seen a dot and lacks it. Only `Covers` and the encoding assumed more. A collection's version must still move, so the chore adds an inert sibling, a *step*. |
| A head that adds no member names the last writes that did | Chosen for 2. The join can then tell that it is empty, with no chore. |
| Lost rows wait until no node is away, or the floor has passed them | Chosen for 3. They are listed from the row meanwhile, so a store must [catch those that a later merge takes](../bugs/listed-member-left-the-list.md). |

| After | Histories that differ |
|---|---|
| Nothing | 26 of 1,500 |
| 1 | 9 of those 26 |
| 1, 2, and [a string's `DEL`](../bugs/strings-del-beat-later-adds.md) | 3 of those 26, and 39 of 6,000 |
| All three | 1 of 1,500, and 13 of 6,000 |

The earlier counts include histories in which a conflict left the list. The last has none.

## Compatibility

A state's count now includes the siblings that come before their log's last dot, so all older states read as they are. Only a host at feature level 2 writes such a state. A rule that reads heads differently needs a mark that only such a host sets, and that takes no byte.

## Cost

- A step is about 25 bytes, until the key's next write.
- A head after a removal or an `EXPIRE` is about 12 bytes larger.
- While any node is away, a collection that has lost a merge keeps its memory, as an expired one does.

## Left

Two sites that meet may find the key overdue, or with no member. Apps can read it then, so the host must end it, and that record replaces the heads. `TestOpenAKeyThatEndsBetweenTwoMeetingsKeepsOtherMembers` has one story of each kind.

A member that was counted from nothing is archived at once even while a node is away, so its loss is final too. Its conflict's version depends on the head, to keep it apart from a later count on the same base. While such rows waited, each `DEL` gave their conflicts [another version](../bugs/lost-counters-conflict-changed-its-version.md).

An app's write between two meetings also settles what it has seen. That is another history, not another order.
