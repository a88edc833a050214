# Flags given on a full disk were never remembered

**Found by** a model-run tester of operator tools: `test/cases/disks/full-disk-start-forgets-flags`. A node that got a new `--password-file` while its disk was full served with no password after its next plain restart.

**Cause.** The settings were saved once, at the start, and a failure was only logged.

**Fix.** The node tries again each second, and a last time as it stops.

**Test.** `TestFlagsAreRememberedOnceTheDiskHasRoom`.

**Left.** A node that stops before its disk has had room cannot remember anything. Its log says so.
