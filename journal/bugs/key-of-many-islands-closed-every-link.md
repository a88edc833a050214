# A key of many islands closed every link (1.7)

**Found by** a model-run reviewer of storage, on 0.6.0.

**How it showed.** 68 solo islands each set one key to 65 kB. Its state had 4.3 MB, and a link's message at most 4 MiB. After the heal 5,621 links closed.

**Cause.** A parcel's chunk and a batch each hold a key's whole state. A lone `SET` or `DEL` also skipped the check that sends old data ahead in small batches.
The same kind, read from the code: a chore's op had the limit of an app's value, so a drop of 3,000 lives, a wide horizon, a note of what was heard or the rescue of a large counter was refused for ever.

**Fix.** A link's limit is now 64 MiB, which holds such a value from each of 1,000 islands, and so is a carried frame's. Senders that have a choice keep to 4 MiB (`link.LargeMessage`).
A lone write sends its losers ahead too, and no size refuses it, so one write always shrinks such a key. Only a request's size bounds a chore.

Splitting a state between messages lost: each part would need a context of its own, which is a new rule of the join.

**Left.** An epoch's opening of over 1 MiB still panics in `Announce`, and joined stocks can fill a ledger. Neither has been shown to happen.

**Tests.** `TestOneWriteShrinksAKeyThatAnyNumberOfIslandsHaveFilled` and `TestAChoreOfAnySizeReachesItsHost` in `island/order`, and `TestSizeLimits` in `mesh/link`, which now sends one byte over the old limit. The case `key-of-many-islands-closes-every-link` holds.
