# A second reading of the rows that were closed

**Problem.** Many known wrong answers were closed at once, and their authors changed tests, judges and promises on the way. A model that wrote none of it checked whether each is as strict as before, and whether the known issues say what is left.

**Method.** It read every change to an existing test and to the manual's promises. Where a table says *run*, it wrote a script for the claim. The rest is on paper.

## Verdicts

| Wrong answer | Verdict |
|---|---|
| A closed client's write is dropped, or puts back what a removal took | Fixed for what the guards leave out. The rest is [pair 2](runs-that-look-the-same-clients.md), but for the input and the refusals below |
| A write, or a `RENAME`, is passed on another connection | Fixed for parsed writes that wait under a second. The rest is listed, and breaks no guarantee |
| A pin beats another app's write | Fixed |
| A cache goes back after a crash | Fixed |
| Totals, deletes and expiry after a cut merge | Fixed, at the price of refused transfers |
| The founders' slow clock | Fixed. The correction still needs every known node |
| A slow watcher's old values | Fixed for a local app that shows its pace. The rest is pair 7 |
| An earlier write wins after wrong clocks | **Open** in five shapes, which the nodes could tell apart |
| A `SET` of crashed keepers beats later increments | **Open** if they start before their link does |
| A resend counts twice | **Open** past a million IDs, and past a token's 128 doubts |
| A written-off site's new keys lose | **Open** past 1.4 million freed keys |
| An old disk vouches for what it has lost | **Open** for the last second, or the last minute after a common power cut. A later snapshot is a trade |
| A stream's order | **Open.** The old swaps are fixed. But a reader that crosses a split can skip or repeat entries in silence, and a gap in the feed can strand one. The audit found the skips, which are the detour's, and this reading had missed them |

## Changed tests

Most changes are stricter, or follow a new signature. These are not:

| Change | What it no longer catches | Now |
|---|---|---|
| The audit excused any HTTP watch whose login was refused | That refusal in a mesh at rest | Made strict again: it needs a fault |
| The audit takes left-out values out of the history's checks | Such a value's rank. No test had exercised the check that replaces that | It has a passing and a failing record |
| The simulator's readers accept the error that offers a detour | A needless one. Any such refusal used to fail the run. Only the audit asks for a cut merge as its cause | Left |
| Half of the readers take that detour | Their order, for the rest of the run. The other half is checked more strictly than before | Left |
| `TestACutMergeSwapsNoEntriesOnAWritersOwnSide` | That a site's reader gets its own new entry in a merge. It gets `STALE` | Follows the new design, and is listed under refusals |
| `transfers-stop-after-a-cut-merge` is expected to fail | That transfers go on after a cut merge. It passed before | The price of exact totals, and listed |
| `withoutSilence` runs a script again, up to ten times, if it failed and took over 10 ms | A wrong answer that shows only in slow runs, whatever it is. A steady one still fails | Left. A pause does allow other answers, but the test does not check that it got one of those |
| `endedByAWipedTimer`, in the explorer | An expired string that is listed needlessly after a `SET` or `DEL`. It excuses no loss | The product's behaviour is now listed |
| The oracle lets a string be listed if it showed by a timer that a `SET` has wiped | A needless conflict of that kind. In exchange the check for losses has lost its excuse for them | Stricter where it matters |
| The cases that overtake a short pipeline on one node | The guards: the writes now keep their order. Two tests still reach the guards, through unparsed input | Left |
| `TestAnArchivedMemberOfALifeThatWasOverrunStaysListed` has one more meeting | That site b lists the member before a has merged b. *Run:* with the old story a lists it and b does not, and after that meeting both do | No promise is lost |
| The script of a host's death judges the backlog's last record | The record just before the last write, which may now come early | As strict: it still judges a write that is overdue |
| The model lists a removal's losers later | Nothing. Its oracle is unchanged, and a planted fault covers the rule | |
| Runs with no judge skip `checkSaved` | Nothing. No such run read its faults | |

**A cap was raised to make a history pass.** A head kept 4 lives before it forgot one whose deadline had changed, and now keeps 16. That moves the fault out of the explorer's reach, and does not end it. *Run,* after 2 and after 20 rounds of an add, an `EXPIRE` and a `DEL` at site a:

| Then, in a split, b adds a member, and a deletes the set and makes it again | 2 rounds | 20 rounds |
|---|---|---|
| The set had a deadline, and a's `PERSIST` came before its `DEL` | The member stays | It expires, and is not listed |
| It had none, and a gave it one | It expires | It stays |

The first loses a confirmed write that the guarantees say comes back, so it is listed as lost data.

## Changed promises

| Change | Verdict |
|---|---|
| A `SET` of crashed nodes that had noticed no split goes to the history, even if it was confirmed | Stands. One of two confirmed writes loses either way, all nodes agree, and the loser is listed. *Run:* over 14 ms the `OK` came only once the split was noticed, so the `SET` always won. Over 400 ms it lost if the crash came within 0.5 s of the `OK`, and won from 1 s. Saving word of an `OK` that no other site has would keep the old rule for those |
| The row on that `SET` left the guarantees | It was too soon. *Run:* if the two keepers start before their link does, the unconfirmed 100 beats 41. A power cut at the host's site can do that. `TestOpenATailThatAnotherIslandHasTakenOverUndoesALaterWrite` was unlisted too |
| The trade on snapshots gained "the second before" | Narrowed, and false; see below. Taken out |
| It gained a renewal that does not bring back an expired count | Narrowed. It stands as a trade, since the safe rule stops limiters with no end |
| A trade on the order of unparsed writes | Taken out; see below |
| `XREAD` stops at a cut merge, and a short page is `STALE` | More refusals, and a wider promise of order. The way on is wrong for a reader that has crossed the split |
| [A gateway shows what it only relayed](../bugs/a-gateway-shows-what-it-only-relayed.md) | No promise is broken. The split is real, each keeper serves what it has, and all have the write within 2 s. The checker asks for more, and was left as it is |
| A clock that never agreed corrects the mesh at once | Changed. A majority of new nodes with one wrong time now moves a right mesh clock at once, where the operator had 6 hours. Those two runs look the same |

## Pairs and trades

| Pair | Verdict | What was tried |
|---|---|---|
| A write in input that is not parsed, or that has waited a second | **Does not stand** | The node has the bytes, and in the second case the key. The order of arrival suits both runs, and only its cost is against it. The first write has no answer yet, so no guarantee is broken |
| Pair 9, with a proxy or a rest | Stands | The proxy takes every byte, as `nc` does |
| Pair 9, from another machine with neither | **Does not stand** | An urgent byte is no part of the reply. *Run* on loopback: a closed socket answered it with a reset, and a half-closed one then read its reply unchanged. A firewall that clears the flag would spoil the reply, so it may not be worth building. It is a refusal, and listed |
| A snapshot from the last second | **Does not stand** | A neighbour has had packets from the later state. And a neighbour saves what it has heard only each minute, or on losing sight of the node. *Run:* with all nodes losing power together, snapshots from 3, 20 and 45 s before gave `NOT_SAVED` for `UNKNOWN`. One from 130 s before was noticed |
| A snapshot from after the last contact, with or without a visit | Stands, as a trade | The folder and every packet in reach are the same. The absent site knows, but only after the count is gone |
| A million IDs | **No pair** | The keeper knows that it drops notes, and could refuse. It breaks "counts once after the merge" |
| 1.4 million freed keys | **No pair** | The keepers had the names, and dropped them. Nothing is lost, but a write with no rival goes to the history |
| A token with 128 later doubts | **No pair** | The node can see that the token is full, and could doubt every put under it. It breaks "stocks hold" |
| A burst to an app that has read nothing for 1 s | Stands | If the rest is held back, an app that polls seldom takes its empty socket for the end, and is as stale |
| Both orders of a stream after a cut | Stands | The missing entry is across the split, and the reader is told |

## Remainders that were in no list

| Remainder | What it breaks |
|---|---|
| A forgotten change of deadline, past 16 lives | "Deadlines", and a confirmed member can be lost |
| A put or an increment past a token's 128 doubts | "Stocks hold" and "In order" |
| A second break at a third site, within 0.5 s of the first | "Fresh", on paper |
| A site with wrong clocks that booted twice | "The later write wins" |
| A closed client's ordinary refusal, or its values past 16 MiB | Nothing: it was refused, and never confirmed. The value is in no history |
| A member that stays listed after it has come back | Nothing. The history has more than it needs |
| The cost of a write grows with the square of its key's ended lives | Nothing, until the head is full. That refusal was listed |
| Over 2 MiB of expired members from an older disk format | Nothing. It is a new refusal, where those went to the history |

**A wrong guess.** History 15120498 was listed for a while as a lost increment. It was the model's fault, and the product lists that increment.

## Entries that leave out expired values

The [join now takes the copy of a cell that has its value](../bugs/overwriting-expired-members-listed-them.md). It would lose data if a node held a cell's record and had only the bare copy. No way to that was found.

- The paths that were read, in the store, the replay, the parcels and the host, all go through `Covers`, `Join` or `Within`, and each knows of bare cells.
- *Run:* 3,000 random histories of three hosts, which took each other's batches out of order, and wrote, renewed and ran chores with those gaps. A store had a bare cell after 23,000 of their steps. None had one whose record it held, or at the end, and all batches in a shuffled order gave the same state.
- Each history was also played with small values, which are never left out. Four listed one value less with large ones. In each, a write that had seen that value had replaced it.
- *Run:* the simulator's tests of collections under crashes and cut merges, on new seeds, with every value counted as large. Stores kept a bare cell 154 times, never with its record. None gave a wrong answer, but two seeds failed. One waited 5.8 s for a write on a flapping link, which was not traced. The other [left a row untidied](../bugs/row-was-never-tidied.md), with no bare cell in it.

Carried files and a damaged disk were not tried.
