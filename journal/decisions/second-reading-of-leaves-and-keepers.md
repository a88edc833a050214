# A second reading of leaves and keepers, and an outside check

The log, checkpoints, the caches' reads, the app port and the write path in merges were rewritten in one day.
A model that wrote none of them read the changes and their tests, and recorded clients under faults. All verdicts are model-read.
It found no new loss or wrong answer, and changed no product code.

## Changed tests

| Change | Verdict |
|---|---|
| The audit's rules for freed keys and incumbents | Stricter |
| Two open tests of a forgotten site became one ordinary test | Stricter: it checks exact values and histories, also after restarts. `TestFreeingChangesNoAnswer` keeps its assertions |
| Two open seeds became scripts | Each script aims at its seed's cause. That of 530006535 has only three relays, so no whole mesh plays that fault now |
| The simulator finds a batch with or without its answers | As strict. `Rot` damages both forms |
| Two store tests restart through an image | As strict for the usual checkpoint. They no longer cover the compressed kind of small disks |
| `BenchmarkFullSize` times a checkpoint with no writes beside it | An easier job, so its figure cannot be compared with earlier ones |
| A cache's freed key, and its two planted bugs | Stricter: it covers a plain answer and a joined one |
| Connections made by `fake.accept`; `untilDone`; go-redis's transaction | As strict |
| `line_test.go` waits for idle connections before each pair | **Looser** than its first version, after one failure that nobody traced. It replaces no older test, and no guarantee orders two open connections. [The likely cause](../bugs/write-overtaken-on-another-connection.md) is unproven |
| `replay_test.go` became `backlog_test.go` | Stricter on order, and as strict on the longest drain. The least time for a drain went with the replay |
| `TestWritesStopOnceAnswersAreOverdue`, and the test of a write with little time left | The counts are exact, but follow the new rule. The second test now covers only a merge |
| The test of writes that wait for their keys became `waiters_test.go` | It covers the new mechanism, and a lost host too. Only the names of its four tests, and the simulator's script, were read |
| Three open tests of views became ordinary | Stricter. The control of the load test could only show that a failure came from its load |
| `TestLeavingLeavesOutChangesNoMemberAndNoTree` | As strict on parents and relays. **Looser** on the radius, which it does not compare |
| `TestLeavesInStorms` got a lighter load (15cd92b) | **Looser** than its first version, and its commit gives no reason. It replaces no older test |

The reader changed one case itself, which has had no second reader. `count-once/once-twice-after-pause` got no `UNCERTAIN` in three runs of three, since a cache that wakes now finds its answers before its timeouts.
The split now comes before the answers, and 20 of 20 first attempts are uncertain; with the earlier program and timing, 1 of 20 was.
But the case still holds if the app port's `GiveUp` is taken out. That call is left to `api/server/once_test.go` and `test/sim/doubts_test.go`.

## What the record showed

All ran on eight busy cores, and many runs overlapped a full-size drill. The builds are from fb38643 to 0788bfd, so none has the later change to parcels (543c888).

| Check | Result |
|---|---|
| 317 fixed cases, up to ten at once | 311 held. One is above. Five held when run again with more room |
| The audit, seeds 7111 and 7112, six runs | Five passed. One broke `identical`, as below. Under strain a node saved nothing for up to 11.2 s |
| The independent recorder, seeds 7101 to 7104, 773,000 operations | Only known limits, as below |
| Random drills 7121 to 7123 | Held |
| Leaders killed 38 times, 1.5 to 4 s into merges over a 300 ms link | No `APPEND` or increment was lost, doubled or out of its session's order, and no reply had another key's bytes. One run is in doubt, as below |
| One of those runs, and one of the recorder, under the race detector | No race |
| Pairs written by 6aed5c2 and cec2211, killed under load and upgraded | Every value was there |
| 14 more kills of those pairs, each with one disk emptied or its checkpoint damaged | Every value was there. Four left only the standby's disk |
| 1,200 simulated power cuts of a standby with up to seven open proposals | Nothing lost. The script caught no planted bug that the crash tests miss, so it was not added |
| Two leaves restart in a break of under 2 s, at six simulated timings | They opened no epoch, though a restart forgets a leaf's wait |

- **The five cases.** `idle-long-link-merge-misses-30s` took 47 and 34.7 s on busy cores, where 5afd784 took 38.1, and 26.3 s alone.
  `stalls-move-host-behind-satellite` once went 7.4 s with no write, beside a full-size drill, and then held ten times. That failure was not traced.
  `unread-replies` and `quiet-clients-writing-together-stall-node` each saw an election, and `outgrown-keeper-refuses-until-it-drops` timed out in its set-up.
- **`identical`.** The first comparison took over 28 s, so there was no second. Markers were freed meanwhile, so the nodes gave different versions for missing keys, and two caches refused a read.
  The audit names only each node's first difference. Such reads are no slower than at 5afd784. The same seed passed on quieter cores.
  The audit can fail in this way on any slow machine.
- **The recorder** expects `MULTI` to be refused, so its records were judged by a copy that runs the queued `SET`.
  Plain increments that were resent to the same node counted twice, 80 to 100 times in three runs. That is [chosen](doubt-only-after-a-fault.md), and 5afd784 gave 80.
  Outcomes stayed `UNKNOWN` in two runs, in which a disk was emptied and never written off.
- **The run in doubt** read all keys 15 s after the last write, while parcels were still crossing, and had 207 complaints. It printed five, all of them refusals.
  With the promised 30 s, the same seed had none.

## Seen in the code, and left

A long read of a history runs off the loop, with a key that lies in its job's reused buffer (`role/cache/errands.go`).
If the job's deadline passes in the middle of a turn, the next job may overwrite that key. The turn's result is then thrown away, so no answer changes.

## Afterwards

`TestLeavesInStorms` has its first load again, and the two store tests use both kinds of checkpoint. Another model read the repair of `once-twice-after-pause`: it still needs an `UNCERTAIN` and one count, so it is as strict.
