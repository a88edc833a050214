# Losers aged from their write, not from when they lost

**Found by** model-run testers of operations, of merges, and of other systems' bug reports.

**How it showed,** all with `--history-age`:

| Case | What vanished |
|---|---|
| `backups/overwrite-drops-aged-value` | A value that had not changed within the age, as soon as a restore replaced it |
| `merges/forgotten-losers-vanish` | A forgotten site's loser, at the merge |
| `merges/history-age-drops-new-loser` | A loser that was 3 s old, after a power cut had set the mesh clock back |

**Cause.** The horizon was a stamp, and hid every loser with an earlier one. A stamp says neither when a value lost nor, after a restart, when it was written.

**Fix.** The horizon is now a set of records: what one copy held an age ago. A loser is removed once one horizon has both it and the write that beat it,
or the record that archived it. An entry names the write that it lost to, so archiving changes neither the list nor the age. No clock's reading is left in it,
and the margin for a clock that goes back is gone. The horizons of two islands stay apart, since their union would have two rivals that have never met.

**Tests.** Three in `internal/sim/history_test.go`, one for each row, which failed before. `TestALoserStaysUntilItIsResolvedOrAged` runs random islands that write, merge,
resolve and age. `TestAHorizonGivesOneListHoweverItIsApplied` covers the order of records.

**Cost.** An entry also stores a dot, a stamp and a byte. The ages that a node had counted before the upgrade start again, so old losers can stay for one more age.
For the horizon of an old folder, see [old-horizon-after-an-upgrade](old-horizon-after-an-upgrade.md).

**What failed on the way.**
- A stamp for the archiving, with the host archiving every live loser, was planned and not built. That is one more record for each conflict of a merge storm, on every link, and a live loser would still never go.
- The first build took the host's records from its proof. Those include the epoch's whole future, so everything was removed at once.
- The random test first allowed only what an island had *listed* to age. It may also have replaced the value knowingly, while another island finds it a loser later.
