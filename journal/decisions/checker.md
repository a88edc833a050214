# How the checker judges 70 million answers

## The problem
A full drill makes about 70 million operations, and a history with splits is not linearizable, so Porcupine cannot be the judge.
The simulator needs the same verdicts for 100,000 tiny runs.

## Options
- **Porcupine for each island.** Its search is exponential in concurrency, and it has no place for stale reads or merges. Not
  measured at full size. It stays as an extra check on small histories, with a step budget in place of a timeout so that a seed
  gives the same verdict everywhere.
- **Compare the nodes' version text.** Cheapest, but it trusts the nodes, and a string for each read would about double the record.
  Not built.
- **One ranking of each key's writes (chosen).** The merge rule makes the winner the greatest write that a node holds, in one
  order for the whole mesh. Every promise about a key is then an edge in a graph, and a violation is a cycle. It needs only
  unique values.

The work for a write would grow with 400 nodes, so nodes with the same history of islands form a cohort. A write is due for good
only where a node served a read while it was due: a node that is behind may refuse reads and then be cut off with others like it.

## Figures
32-core AMD EPYC, shared with other work. 70 million operations on 2 million keys; the record itself is 3.8 GB.

| Version | Hottest key | Time | Peak memory |
|---|---|---|---|
| Workers take 16 neighbouring keys at a time | about 7% | 31 s | 7.7 GB |
| Workers take keys by stride; slices double | about 7% | 17 s | 8.9 GB |
| The same | about 0.25%, near the full scenario's | 12 s | 5.5 GB |

The first version gave the 16 hottest keys to one worker: the profile showed 89 s of CPU in 49 s of wall time. Spreading them
costs memory, since their graphs now exist at once. A run of about 500 operations takes 0.7 ms.

## Soundness
The model of a right mesh passes 20,000 seeds (10.6 million operations). It did not at first. The alarms that I traced were all
faults of the model, which the checker was right to report:
- it lost the writes that an old host saved while a started node joined (2 of 300 seeds);
- it elected again without a seal when a fault changed nothing for an island (8 of 20,000);
- it could finish a merge before the views had met, and never ran another (1 of 40,000).

Bugs planted in the model, and how many of 100 runs caught each by the intended promise. Many runs never trigger their bug; I did
not count how many.

| Bug | Runs | Bug | Runs |
|---|---|---|---|
| Apply refused writes | 98 | Serve when alone | 29 |
| Set without comparing | 95 | Never merge | 24 |
| Count twice | 81 | Ignore freshness | 22 |
| Elect slowly | 76 | Skip the seal | 11 |
| Ignore tokens | 56 | Drop losers | 11 |

## Choices and wrong guesses
- "A write is due wherever the writer has shared an island since it was sent" is not sound as it stands. Just after a heal, the
  write still goes to the old island's host. The nodes must have been together for 5 s first.
- Asking only whether the final value can have seen a write misses nearly every dropped loser on a busy key, since the key is
  written again after the merge. Hence the rule that two writes made apart leave a loser in the history.
- I first counted a paused node's return as a merge, with 30 s of grace. That would pass a frozen host that wakes and serves its
  old data, so a returning node now owes the island's writes at once.
- I first took the first recorded islands to have always held, and refused a start with no time down. The simulator's records
  broke both guesses: 10 of its first 40 random seeds failed, those that I read with false lone-node alarms. The checker now
  fills in both.
