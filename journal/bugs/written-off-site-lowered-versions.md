# A written-off site lowered the versions of missing keys

**Found by** the developer of freeing. It was a known issue, with a test that expected the failure.

**How it showed.** A missing key's version is the floor's time. A written-off site made the key before that time, and when it returned, the version fell.

**Cause.** Rounds go on without a written-off node, so the floor's time passes stamps that are still to come.

| Option | Verdict |
|---|---|
| Refuse the folder at the handshake, until an operator backs it up, empties it and restores it | No version falls. But a connected network has two hosts until then, and the manual promises a merge. Not built. |
| Send all the site's new keys to the history | Nothing falls, but every new key is missing. Not built. |
| Put the floor's time before every older version | No state is needed. But every old key's version would change with each round. Not built. |
| Do that once, and only for keys that the late logs have written | Chosen. |

**Fix.** A store that is about to lower a version adds the write's log and a time to its floor, under the same lock (`record/lifted.go`). Versions of that log's keys from before the time are shown behind it. The keeper then has the host log that part of the floor, so all nodes agree. A condition on a version ignores the lift. A lifted marker is freed only once the floor's time has passed its version.

**Test.** `TestAWrittenOffSiteLowersNoVersion`, by link and by file, on keepers and a cache. It failed before, and replaces the expected failure.

**Cost.** A new form of the floor's record, at feature level 2. One small write by each keeper when such a site returns. `BenchmarkApply` took 1,560 to 2,080 ns a write before, and 1,300 to 1,880 after, in four runs each on a shared machine.

**On the site's own nodes.** They get the floor's times at the start of a parcel, ahead of the other sites' keys. A key that was missing there then came with a lower version. A store that lacks some of the floor's records now keeps its old time for the keys of which it has no state (`Floor.Lag`), and tells its caches so. A key whose free it has seen takes the new time at once, since that is what keeps it above its old value. `TestNoVersionFallsOnAForgottenNodeWhileItCatchesUp` failed before.
