# Runs that look the same to the mesh

Each section has two runs that need different answers, the node that must choose, and what it has seen by then. A pair is broken by any packet, disk byte or clock reading that differs at that node. Each names the signs that were considered.

## Frozen holders, or a split

Site a has the host, the standby and the app's keeper. Site b is 40 ms away, on 0.3 Mbit/s. Site a saves faster than that carries, so the feed is over 0.8 s behind. `SET beds 9` is confirmed at 0 s, and is still in a's queue. At 0.01 s:

1. All of a's machines are suspended, for a minute.
2. The link is cut, for a minute.

At 9 s an app reads `beds` at b. Its nodes have had the same packets up to 0.03 s and none since. Run 2 is a split, in which b must have a host within 5 s and serve what it has. In run 1 no link is down, and the read is 9 s old.

- *A stopped process leaves a kernel that answers,* so b could tell `SIGSTOP` from a cut with a TCP connection. It still could not wait: a paused host must be replaced within 5 s. Nor does it know which keys to refuse, since a proof names only records.
- *This is a trade.* Site a knows in both runs that the write has not crossed, and could answer `UNCERTAIN`. One 64 kB value on 128 kbit/s then [stops its writes for 6 s](offsite-ok.md) with no fault.

The case is `frozen-holders-behind-a-thin-link`. We choose to serve.

## No time has passed, or the clock stood still

Node n has a proof of freshness that is 50 ms old by its boot clock, and `k` is `old`. An app's read, on an old connection with no token, is next in its queue.

1. Nothing happens, and n takes the read 1 µs later.
2. A hypervisor pauses n's machine for 5 s, with its clocks. Meanwhile the island saves `k = new` and drops n. The app sends that read in the pause's last moment, and it is the first packet to be delivered.

Node n has the same memory, packets and readings of the boot, monotonic and wall clocks. Run 1 must be served from its copy. In run 2 that value is 5 s old.

- *Later signs come too late.* A peer's packet or a step of the wall clock ends the doubt, but the read can precede both.
- *Some hypervisors leave a sign,* such as a battery clock that ran on, or a flag for the guest's kernel. An ordinary process may read neither, and a restored snapshot need have none.
- *This is a trade.* Each read could wait for a new proof. Its median would go from 2.5 to 151 ms.

The test is `TestOpenAMachineWhoseClockIsPausedWithItServesOnItsOldProof`. We assume that boot clocks count a pause.

## A path that flaps on, or dies

Two sides have one path, with a round trip of 700 ms. From 0 s it is down, but for 50 ms at 1.9, 3.8 and 5.7 s.

1. It is up for good from 5.7 s.
2. It is down for good from 5.75 s.

Until 5.75 s every node has the same packets in both. No write of the side without the host can be answered by then, since no round trip fits in a moment. Run 2 is a split that has lasted since 0 s for every purpose, so that side needs a host by 5 s. In run 1 no break has lasted 2 s, so there should be one host, and both sides grant the same lock.

- *The side could count the flaps,* and wait while they last. It sees the same ones in run 2, and a path can flap for hours. [That was built](../bugs/flapping-path.md), and left 26 of 120 timings with no write for over 5 s, and 15 with a second host anyway.
- *A lock could be refused* on a side that has seen flaps. That is the same wait, for conditional writes, and has no end in run 2.

The test is `TestOpenSidesPartUnderConstantFlapping`. We choose the second host.

## A path that was never tried

Two sites have 200 nodes each, and their radio fails at 0 s. All nodes also have an address on a second network, which has never carried a packet between the sites, and no node names another as a seed.

1. A firewall lets no pair through.
2. From 1.95 s it lets one pair of leaves through. Their one probe since then is lost, or has yet to be sent.

At 2.45 s the side without the host must begin its election, to have a host within 5 s. Every node has had the same packets. Run 1 is a split. In run 2 the break lasted under 2 s, so there should be no second host.

- *More probes* change which runs are like the second, and leave some: there are 40,000 pairs, a probe can be lost, and they would take ten seconds of a 3 Mbit/s dish. [The sweeps](../bugs/late-path-between-leaves.md) already try 1,500 pairs, every path that has ever worked, seeds and rare networks.
- *A firewall's refusal,* if it sends one, tells only of the pair that tried.

The test is `TestOpenANewPathThatOnlyAFirewallSetsApartIsFoundLate`. We choose the second host. A node can tell more here at a price, so the number of probes is a limit and no law.

## A write that left with both leaders

`n` is 40. The standby and then the host sync `SET n 100 IFEQ 40`, and no other keeper gets it. The app is on the host's node.

1. Both crash just before the `OK` is sent.
2. Both crash just after.

The others go on, and confirm `INCR n` as 41. Both leaders return, with the same disks in both runs. In run 2 the write is a confirmed `SET` on one side of a split, which beats the other side's increments. In run 1 that gives 41 and then 100 for a write that nobody was told of. The same holds if a standby's tail has been taken over and shown by another island.

We first kept the rule of merges. But 41 is a right answer in both runs, and [now wins](late-tails.md#what-crashed-keepers-had-shown). If another island has shown 100 first, the two were split, and the rule of merges holds.

## A snapshot from after the last contact

Node x is cut off at 0 s, and its disk is snapshotted at 1 s.

1. It crashes at 1 s, and starts in reach of the mesh at 60 s.
2. It runs on, and takes in two new nodes, or stands by for a take. At 59 s it is rolled back, and starts in reach at 60 s.

Its folder and all packets are the same. Run 1 is any crash, after which stocks must open and outcomes settle with no operator. In run 2 the newcomers can save an ID that the mesh calls `NOT_SAVED`, and the newer folder, if it is put back, brings a take whose units have been given out again.

The tests are `TestOpenASnapshotAnswersForThoseThatItsFolderTookInSince` and the two on stocks and snapshots. This is a trade too, since every crash could wait for an operator. An [older snapshot is noticed](snapshots.md).

A write is on two disks, and so is each change to a holder's list. So one such snapshot does harm in only two ways, and these were weighed for them:

| Option | Price |
|---|---|
| A node that has restarted answers `UNKNOWN` for earlier attempts | It misses run 2, in which the newcomers save the ID after x is back. It would have to last until an operator came |
| Newcomers run no ID or take until two older nodes have saved their names | Exact for one snapshot. But a camp that is seeded from one machine could not count through the Go client until it had a link. Nor could a pair with one dead and replaced node, until that was written off. Every write there would also need a name that is never `NOT_SAVED` |
| Void a take that comes back with a replaced folder | If the host was rolled back too, that take was confirmed |

None was built. The second is the one to choose if the refusal is preferred.

## Second reading

A model that wrote none of these tried to tell each pair apart, on paper, from these runs and their tests.

| Pair | Verdict | What was tried |
|---|---|---|
| Frozen holders | Stands, as a trade | The open case only stops processes, whose kernels still ack. But a tunnel that ends TCP acks in a real split too, so an ack proves nothing. |
| A clock that stood still | Stands, as a trade | A packet's own timestamp could show the gap only on a connection that has them, and a proxy makes its own. |
| A path that flaps | Stands | Nothing before 5.75 s differs, and run 2 cannot wait. |
| A path that was never tried | Stands | Probing all pairs slowly, in calm, would find a path that is already open. This one opens only after the break. |
| A write that left with both leaders | Stands, but see below | Any mark of "confirmed" is synced before the `OK` leaves, so a crash can fall between the two. |
| A snapshot from after the last contact | Stands, as a trade | A file's birth time and inode roll back with the disk. |
| A snapshot from under 10 minutes before the last contact | **Does not stand** | See below. |

**The answer for both leaders' write** is open to doubt. With 100 as the winner, a confirmed increment goes to the history in both runs. With 41, run 1 is right, and in run 2 the confirmed `SET` goes there. So 41 undoes fewer confirmed writes, and a late tail already gets it. But that changes the documented rule of merges for run 2.

**A snapshot from shortly before the last contact.** Other nodes have then had packets from a later state of that folder than the one that returns. They miss it only because the age is advertised every 10 minutes, and because a witness forgets it at a restart. [That is fixed](snapshots.md#ages-at-the-neighbours), to within a second.
