# The last storms

Unused seeds of `TestChaos` ran on nearly the final code, beside all the cases. The product was final, so a wait or a refusal was traced and listed, and not mended. "0.5.0" is the commit that describes that release.

## Storms

17 of the 10,000 seeds from 700000 failed, and so did 57276 of an earlier sweep. None lost a write or gave a wrong value. The sweep ran before the last two changes to the product (a pop that was put back, and the pace of shedding). The scripts are in `test/sim/open_restarts_test.go`. A seed gives 0.5.0 other faults, so only a script compares the two.

| Seeds | Kind | Cause | Script | In 0.5.0? |
|---|---|---|---|---|
| 57276 | Refusal | A keeper left with a hung disk, and its last host and standby are cut off | Yes | No |
| 702127, 703525, 708904, 709144 | Refusal | The same, and another keeper of its site is down | Yes | No |
| 703054, 707216 | Refusal | The same with a sound disk: the node left too soon to report a stall | Yes | No, by its code |
| 704025, 704416 | Refusal | A keeper crashed while another served it, and starts without that one, its host and its standby | In [the patch](the-last-storms.patch), since the code was frozen | No, by its code |
| 703356 | Refusal | A keeper crashed, and inherited six records that only an absent site has | No | Not checked |
| 700495 | Wait, 6.1 s | A site restarted across a satellite | Yes | Yes, 0.3 s shorter |
| 704520, 706351, 709988 | Wait, 5 to 6.8 s | Three or four elections in a row across a satellite | No | Not checked |
| 702779 | Wait, 5.7 s | A crashed site's bulk write crossed a lossy link of 2 Mbit/s | No | Not checked |
| 703483 | Wait, 5.1 s | A starved host lost its links | No | Not checked |
| 706387 | Wait, 5.4 s | The host and the standby paused just after a split, on links of 1 Mbit/s | No | Not checked |
| 709059 | The checker's fault | It read the nodes on either side of a chore | No | Not checked |

### 700495: seven round trips, and then another host

Site b's two nodes restart 0.9 s apart, with only a link of 600 ms to a-0, which was alone. From the first start, the links and the view take 2.4 s, the election 0.6, the merge 0.7, the proof 0.6 and the write 0.6. That write was saved 76 ms after its time had run out, and so ended `UNCERTAIN`. Its retry met b-1 taking over as host, which cost another second.

`TestOpenALoneNodeWaitsForASiteThatRestartsAcrossASatellite` shows the chain without the second host. At 600 ms with 2% loss it takes 4.3 to 4.75 s in 60 seeds, so the script uses 800 ms: 5.55 to 5.7 s, against 5.25 to 5.4 s on 0.5.0. The difference was not traced. No fix was tried: each step guards an answer, and to overlap two is a change to the protocol.

### 57276: a reminder that only the absent site can settle

The flapping is incidental: no link to site c came up from d-1's start until 8.5 s later. Long before, d-1 had left an epoch of c-0 and c-1 with a disk that hung. The other keepers remind each later run of that (`fresh/reminders.go`), since it may have shown what it could not save. It then serves old keys only once it has met that host or standby (`cache/lenders.go`). The refusals end with the merge.

This round brought the refusal, in "Let no old disk, crash or short timeout give an old answer". On 0.5.0 the keeper serves, and nothing stops it from going back. The checker excuses such a refusal only if the island lacks records that the node has seen, so it reports this one, rightly: here the node had nothing to go back from.

`TestOpenAKeeperThatCrashedWhileItsDiskHungWaitsForItsLastHost` shows it. No fix was tried. One might let a keeper that stayed in that epoch until after the node left stand in for the host, but the node can have shown records that such a keeper never got.

### The same reminder, and the whole site

A reminded node must also meet all the keepers that it could have fallen back on (`member/fallback.go`), which this round added to end another refusal. So one dead keeper of its site keeps it refusing, though its last host is back. This was the commonest failure. Two things make it worse than its design meant:

- No disk need fail. A node that leaves an epoch before it could have reported a stall gets the same reminder. In 703054 that reminder was two runs old.
- A lender that has become a cache never counts as met (`allKeep`). In 703054 all three lenders were up, and the refusals lasted until no node was absent.

A fix to try first: count such a lender as met, since a keeper gives up its copy only once the host holds all of it. It was not tried.

### The others

- **704025, 704416.** Each keeper was behind, and read through another shortly before it crashed. It is then bound as a cache is. In 704025 it also lacked 168 records that it may have shown, so some refusal was right. The patch's script showed the refusal on six seeds of six, and its control held.
- **703356.** A `DEL` was refused until the heal, as the known issues already said. Whether the keeper had really shown those records was not checked.
- **704520.** A split ran through both sites. b-0 was elected, was taken to have fallen behind, and was elected again once it was ready. Each epoch took 0.6 to 1.1 s to open, and its writes as long again. In **706351** a burst had just filled the old link. Two epochs were sealed soon after they opened, one by a node that elected itself for 11 ms. In **709988** the host and another keeper died just after a swap to the satellite. The first new host waited for records from across it, and lost its place before they came. Why each of these hosts lost its rank was read from the logs, and not traced in the code.
- **702779.** Site c crashed with most of a 667 kB burst unsent. Those records crossed its link, with 5% loss, at about four a second, and increments were refused as "on its way" meanwhile. Then the host moved to that site, and changed twice more. The checker's model took the link to have room 10 s before the records had crossed. Why they were so slow was not traced.
- **703483.** Its neighbour gave the host up only 3.2 s after the cut, and three epochs took 1.3 s more. The likely cause is that the host's slow turns had made its links patient. A script with only that fault waited 1.65 s at most, so something more is needed.
- **706387.** The rest waited 2.5 s for the split to be real, and 0.7 s for the epoch. The new host then lacked records for 1.3 s, and a `DEL` needs them.
- **709059.** Two dumps gave a missing key different versions. A host's record changed that version in the 20 ms between them. Both keepers agree just before and just after, and all four nodes 3 to 12 s later. The checker repeats a reading only if a floor or a count of markers has changed, and this changed neither. It should also compare the records held. That was left, since nobody could have checked the change in time.

## Cases

These failed while the machine's load average was up to 220.

| Case | Kind | Cause |
|---|---|---|
| `sessions/proxy-brief-hold-loses-next` | **A loss** | The [open bug of a proxy's held write](../bugs/proxy-held-write.md). The node waits 1 ms for the close. In 150 tries with no added gap, the final code and 0.5.0 each lost one value, when the sender had been held up for 2.4 and 5 ms. With a gap of 5 ms, both lost 20 of 20. Not fixed, since no finite wait is enough |
| `limits/unread-replies` | An election | It fits the known issue of unread replies on two cores. Not traced |
| `sessions/recovered-mesh-cache-goes-back` | Its set-up failed | A restarted keeper did not serve in 20 s. The case kills it just after a read, so this may be the cause of 704416. The run left no log, and 24 runs with added logging did not show it |
| `limits/outgrown-keeper-refuses-until-it-drops` | Its set-up timed out | Not traced |
