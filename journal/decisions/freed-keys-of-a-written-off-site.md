# How many freed keys a keeper remembers for a written-off site

**Problem.** After `atoll forget --lost`, or once a folder has been replaced, markers are freed without that node. If it returns, each of its writes must lose to a later `DEL` of its key, and otherwise show. So keepers list the keys that they free. The list holds 1.4 million, and older ones move to a table of 65,536 times, which soon says that every key was deleted. The site's new keys then go to the history.

**It is not fixed.** No store of a fixed size can answer exactly. Take two runs, in which a site is written off and then sets `k`:

1. The others create and delete a billion keys, and `k` is none of them.
2. They do the same, and `k` is one.

The site's write must show in the first, and lose in the second. To tell them apart for every `k`, some node must keep the billion names for as long as the site may return, which has no end. All the options were weighed on paper.

| Option | Verdict |
|---|---|
| Keep the list on disk | It moves the limit to the disk's size. One replaced disk, which is routine, would cost each keeper about 1 GB a day at 1,000 deletes a second, for ever. A new keeper would have to fetch it, and an import would read the disk for each returning key. |
| Stop freeing when the list is full | That is what a write-off is meant to end, and the refusals of a full store would not end. |
| Past the list, let a key show if its site had never shared it | Right in run 1, which is far more likely. In run 2 an earlier write undoes a later `DEL`, and nothing lists that. |
| Pack the list in 12 bytes a key, for 48 | Four times the limit, and the same fault. |
| **Past the list, keep the write in the history** | As it was. It is the one guess that loses nothing: `atoll conflicts` lists the value, and can restore it. |
