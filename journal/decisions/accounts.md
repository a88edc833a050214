# Accounts in adverts, and silence in proofs

**Problem.** The barrier of `read-barrier.md` had been mended one seed at a time, and I reported 2 failures in 3,000. That was a lucky sample:
14,000 new seeds at `4ef8295` had 13 stale reads. Each had another story, so I stopped reading stories and asked what the barrier assumed.

A read is right if three things hold: the node has heard of every old write, what it exempts is really the other side's, and what it waives is really out of reach.
The first rested on two assumptions that nothing enforced.

1. **A node in the view has said what it holds.** Adverts brought a node into the view, but word of its records went up the tree to the host and down again in a proof.
   In between, the node counted as present and harmless. A second cut in that time hid its records for good.
2. **A view shows a break before the other side can save a write.** Usually both take 0.8 s. But a node's own stalls do not count towards a link's timeout, and I saw views that were 1.3 to 2.9 s late.

## Options for the first

| Option | Cost | Verdict |
|---|---|---|
| A proof is sure only as of the oldest answer from any member. I had proposed this | Two slow members anywhere stop every read in the mesh, and each returning node holds them for a round trip | Not built: a bad link must cost only itself |
| Each keeper advertises its whole frontier at each epoch | With 300 origins, 36 keepers and 400 nodes, about 40 MB of flooding during each failover | Not built |
| Each keeper advertises its epoch, and only what it has beyond that epoch's host | One small advert for each keeper and epoch | **Built** |

Now no node can enter a view without its account, and every node judges the adverts for itself. That deleted the gathering of `Beyond` in `Relay`, `Proof.Beyond`, `Hear`,
`Watched`, `Called`, `Parent.Heard`, `unheard`, `former`, and the shortcut for a host that sees every node that it knows. A host's doubts no longer stop its followers' reads.

## Options for the second

| Option | Verdict |
|---|---|
| End the lease in any freeze of 1 s, and be wary for 2 s after any freeze | Built first. It mended three seeds, and the next sweep had three more with shorter freezes. Removed |
| No reads for 2 s after any stall | A starved host would never serve. I had made that mistake before |
| Each proof is dated by the oldest ack in the whole tree | On a satellite the acks alone are 1.4 s old |
| Each parent reports only a child that is late *for its own link*, and the proof says for how long | **Built** (`silence.go`). It sends nothing in calm. One silent leaf does not count, since it cannot be an island |

`TestASiteThatIsSlowToSeeABreakServesNothingOld` fails at `4ef8295`. It needs no rare timing, only a site whose nodes all stall for 290 ms in every 320.

## The rest

| Seed | Fault | Fix |
|---|---|---|
| 201730 | Short breaks, then a long one: records that the node had never heard of were exempt at the merge | A split that began with old records unknown exempts nothing (`unknownUntil`) |
| 205648, 3082735 | With the host gone, nobody named or aged its last records, though their holders were in view | After 1 s with no host, accounts list everything |
| 207702 | Records were aged as if a view took 2 s to show a break | They are aged as if it took 0.5 s, or two round trips |
| 1000302 | A wiped node knew only three nodes, saw them all, and vouched | The shortcut is gone. **The first reads of an island that starts now wait up to 2 s** |
| 1042244, 1053046 | A newcomer took the word of a host that lacked a young record | A host gives its word only when its own copy passes |
| 1082294 | The old host came back with an old disk, and that ended the doubt of its epoch | The standby is doubted too |
| 1103106 | My own error: accounts leave out what the host had, so that must count as in reach | `hostHad` |
| 3120963 | A standby's account exempted records whose host had been away only briefly | Only the opening judges a stranger's records |
| 6008403 | A site re-entered a view through a cache, and its keepers came by their adverts from before the break | A cache that links to another site gives an account |
| 3181511 | A probe waited for a frozen peer, so the handshake seemed to have a round trip of seconds, and kept two sites apart for 10 s | A handshake on a quicker path replaces it |
| 6059670 | A spare link was closed on purpose during a swap to a satellite. Its neighbours took that for a failure and cut their wait short | Adverts count failed links |
| 7043625, 7026950, 7059527 | My own errors: a woken host gave its word on old proofs; a stall of under 300 ms counted towards a split; a stranger from a short break was not heard | One line each |
| 7001682 | A silence ended when its link dropped, ahead of the advert of that | It lingers for 0.5 s |
| 8008847 | A node went back only to the start of its last freeze, and a silence lost the time that its report spent on the way | It goes back to its proofs from before, and the report is dated by its sender |
| 7010957, 7086332 | At a heal, 40 nodes all shook hands over 1 Mbit/s, and the views stayed apart for over 3.5 s | Only gateways and hubs link at once, and each hub pushes adverts over one link |
| 9087063 | A restarted node took its new host's word for a split that had begun, for itself, 1.7 s before | It times a split for itself. **A node that starts while two others are absent waits 2 s for its first read** |
| 6100379, 9081751, 11013562 | Three ways in which a short break's writes rode along with a real split's | Each now exempts nothing |
| 10004150 | A call had opened on the far side of a break, unseen | The opening lists the calls that its members had answered |
| 11036619 | A link failed during a swap to a satellite, so one side dropped all its links early, and ended its search before the other began to probe | A lost link's packet on a new path prolongs the search |
| 9035804 | **A saved write was replaced.** A keeper lifted a cache's write after an uncertain one, and the cache gave the next write the same stamp | Only the app's node may raise a write's top. Others refuse it |
| 4083025 | A keeperless island restarted with no usable wall clock, and its `SET` lost to a value from before the stop | Such an island goes on from the latest time at which it can have stopped |

Wrong answers in each sweep of new seeds, in order: 13 in 14,000 (`4ef8295`), 1 in 7,000, 9 in 48,000, about 8 in 35,000, 4 in 32,000, 2 in 51,000, 3 in 25,000, 6 in 38,000, 3 in 60,000, 2 in 90,000.
The totals are estimates where I cut a sweep short. Any change to a message's size redraws every seed, so the last fixes were kept off the wire.
At `39d197e`, seeds 11000000 to 11099999 gave **no wrong answer in 100,000**. Those are the seeds of the "2 in 90,000", so a fresh 100,000 may well find one or two more.
24 failed only for a wait of 5.0 to 6.9 s, and 439 more waited over 5 s on a thin or long link. The 24: 11006406, 11006813, 11008065, 11009185, 11009293, 11021453, 11024565, 11025729,
11033336, 11039955, 11045738, 11047807, 11051279, 11052399, 11066488, 11066762, 11066787, 11068875, 11075828, 11084704, 11085877, 11088377, 11091494, 11093038.
Seed 11059316 passes, but takes minutes in the judge's `waived`.

## Wrong guesses
- I voided a node's proofs for good when a stranger returned. A script showed reads held for a proof's length although the opening came in the same step. The void is now a state, and ends when the stranger is accounted for.
- Three failures were the oracle's. It ended a break when each view *had* the other side, also if that view had yet to lose it. `second-reading.md` judges the correction.

## The cost on a starved machine
Full `tidewater`, `4ef8295` against `66d2d9c`, three runs each in turn: the longest wait at the first heal rose from 15.0, 4.0 and 5.2 s to 13.6, 12.8 and 13.2 s, and calm p99 from 2.3, 0.7 and 1.1 s to 10.4, 2.6 and 4.7 s.
I suspected lost exemptions, but a dump showed them all in place. Two causes are likelier, and I have proved neither.

- At `66d2d9c` a heal linked hundreds of pairs of caches, and each then flooded an account. The rule that only hubs link at once came after it.
- In one local run that waited 11 s, proofs carried silences of over 1 s during the merge, which leaves a late cache no lease. In the next there was hardly any silence, and the heal waited 2.1 s.
  Single local runs of a 62 s cut waited 3.0 s at `4ef8295`, and 1.8 s with silences ignored.

At `39d197e` I measured again, with `tidewater` cut to 90 s. The heal waited 15.8, 11.2 and 4.1 s at `4ef8295`, and 14.8, 5.0 and 8.1 s now. In the two pairs of runs that were equally starved, the new code was the worse.
One full run on an idle machine that kept up passed, with 0.5 s at that heal. So a cost under starvation is likely, and silences are the first thing to look at.

In five of the six full runs above, on both commits, `identical` failed for one stand-in keeper, with no value differing. It most likely gave up its copy during the drill's final reading, which then dates it at that reading's end. No log was kept to confirm that.

## Left as it is
- `TestTheSearchCostsACrashNothingAndASplitLittle` allows a host's crash 750 ms. On 60 other seeds it took 760 to 810 ms in 5 before this change and in 9 after.
  The new host gets the old standby's tail only after it opens, and proves nothing before that: 70 ms on that chain. Sending the tail with the report would save it.
- Each fix of this kind ends in a refusal, or in a merge with no exemption. If both sides of a large merge lose theirs, the host must fetch the backlog before it orders writes. I have not measured that.
- Two silent leaves under different parents were not added up. [They are now](../bugs/two-silent-nodes-under-different-parents.md).
