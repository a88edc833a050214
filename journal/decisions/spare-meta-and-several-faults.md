# A spare `meta`, several faults in a checkpoint, and copied folders

Three known issues of the disk. If every keeper lost `meta`, or had two faults in its checkpoint, the mesh refused reads until it was recovered.
A keeper put back from a plain copy served old values if no witness was in reach. `test/cases/disks/all-keepers-lose-meta` and `test/cases/sessions/old-copy-no-witness` showed the first and last.

## The spare

A write of `meta` is on the path of a failover, and a disk counts as hung when that write takes 1 s. So the spare must not add syncs.

| Option | Syncs | Why not |
|---|---|---|
| One file, replaced by a rename (before) | 2 | |
| Two files, each replaced | 4, or 3 with one sync of the folder | A disk with syncs of 350 ms would become a hung one |
| The spare written later | 2 | A stale spare passes for a current one, and forgets an epoch or a dropped copy |
| Two copies in one file | 2 | A cut or missing file takes both |
| **Two files, each written over in turn** | 2 | Chosen |

A file may be written over only while the other is whole. The spare is not known to be whole after a failed write or at a start, so then `meta` is replaced by a rename, at 3 syncs in all.
`TestNoCrashLosesTheLastMeta` crashes and fails syncs at every step. Only the chosen option was built; `BenchmarkWriteMeta` gave 0.46, 0.55 and 1.2 ms on a busy machine.

One side effect: a write over a file needs no free space, so a full disk no longer fails it.

## Several faults

The plan was a parity for each stripe. It was dropped on paper: it does nothing for a file smaller than a stripe, and it needs a new layout. With stripes of 4 MiB, a history of 460 MB would also keep 7 MB of parity in memory and in each checkpoint's header.

The existing parity already holds enough. XORed with the file it gives all the wrong bytes, folded into 64 KiB. Faults at different offsets within that do not mix, and only the search was missing: it applied the whole pattern at one place.
Now each bad frame tries every run of the pattern's parts, up to 16 of them, and its checksum says which is its own. Files of format 5 gain the same.

**Left:** two faults that overlap modulo 64 KiB. That is one pair of bad sectors in 16, and most pairs of 32 KiB runs. So are two faults over 64 KiB apart in one long frame. It must happen on every keeper to stop the mesh.

## Copied folders

`meta` names its own birth time. Another time makes the copy `unsealed`, an existing kind of damage: it is whole again once it has caught up with a host, or no known node is absent. That adds no state and no timer.

The change time would also catch a copy over the existing files, but `chown -R` changes it, and service managers run that at a start. Since `meta` is replaced once in each run, a copy from an earlier run is caught even then.

**Left:** a snapshot has the same disk and packets as a node that stopped then, which must serve. **Cost:** a mesh whose keepers were all moved by copying waits for its absent nodes, or for `atoll recover`.
