# A settings file that was cut short stopped the next start

**Found by** a model-run tester of disks (`test/cases/disks/short-settings-stop-start`).

**How it showed.** Every file of a running node was cut in half. It said that its folder was whole again, and then would not start.

**Cause.** The mending put back `settings.json` and `secret` only if they were missing.

**Fix.** It also puts back one that holds only the start of what it held. For a cut while the node is down, a spare copy is used on the same condition.

**Not taken.** Starting without the file, which could change the node's site or role in silence. Checking both files each second: an operator who writes a new secret empties the file first, and the node could put the old one back over it.

**Tests.** `kept_test.go` in `settings`.

**Still open.** If both copies are damaged, or bytes inside are changed, the start stops and says to remove the file and give the flags again.
