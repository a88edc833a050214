# The last storms

Unused seeds of `TestChaos` ran on the final code, beside all the cases. The product was final, so a wait or a refusal was traced and listed, and not mended. "0.5.0" is the commit that describes that release.

## Storms

| Seed | Kind | Cause | In 0.5.0? |
|---|---|---|---|
| 700495 | A write waited 6.1 s | A site restarted across a satellite | Yes, 0.3 s shorter |
| 57276 | Increments were refused for 5.5 s | A keeper had crashed while its disk hung, and its last host was cut off | No |

### 700495: seven round trips, and then another host

Site b's two nodes restart 0.9 s apart, with only a link of 600 ms to a-0, which was alone. From the first start, the links and the view take 2.4 s, the election 0.6, the merge 0.7, the proof 0.6 and the write 0.6. That write was saved 76 ms after its time had run out, and so ended `UNCERTAIN`. Its retry met b-1 taking over as host, which cost another second.

`TestOpenALoneNodeWaitsForASiteThatRestartsAcrossASatellite` shows the chain without the second host. At 600 ms with 2% loss it takes 4.3 to 4.75 s in 60 seeds, so the script uses 800 ms: 5.55 to 5.7 s, against 5.25 to 5.4 s on 0.5.0. The difference was not traced. No fix was tried: each step guards an answer, and to overlap two is a change to the protocol.

### 57276: a reminder that only the absent site can settle

The flapping is incidental: no link to site c came up from d-1's start until 8.5 s later. Long before, d-1 had left an epoch of c-0 and c-1 with a disk that hung. The other keepers remind each later run of that (`fresh/reminders.go`), since it may have shown what it could not save. It then serves old keys only once it has met that host or standby (`cache/lenders.go`). The refusals end with the merge.

This round brought the refusal, in "Let no old disk, crash or short timeout give an old answer". On 0.5.0 the keeper serves, and nothing stops it from going back. The checker excuses such a refusal only if the island lacks records that the node has seen, so it reports this one, rightly: here the node had nothing to go back from.

`TestOpenAKeeperThatCrashedWhileItsDiskHungWaitsForItsLastHost` shows it. No fix was tried. One might let a keeper that stayed in that epoch until after the node left stand in for the host, but the node can have shown records that such a keeper never got.
