# Old notes of IDs were misread after an upgrade (3.5)

**Found by** a model-run tester of the operator's tools, on 0.6.0.

**How it showed.** A stream's command ran under an ID on 0.5.0, and was repeated after the upgrade. `XADD` got no reply, so `GET alice` then gave bob's value.
A repeated `ZMPOP` was called another command, and its member was lost to the app.

**Cause.** An ID's note keeps its command's results and a digest of its ops, and so makes both a stored format. Nobody had treated them as one.
0.6.0 added a flag to a stream's reply, and had `ZMPOP` ask for values.

**Fix.** Neither kind of note has a version, and a folder of 0.6.0 can hold both. `stream.ReadReply` tells the layouts apart exactly, by their first three bytes.
A guard may carry a second digest, of the ops that an earlier release made. Only `ZMPOP` has one, for 8 more bytes in its note.

Taking any old digest for any command was simpler, but an app that reused an ID would then get another command's answer.

**Test.** `TestAReplyIsReadInTheLayoutOfEachRelease` in `data/stream`. The case `repeats-of-every-command-cross-an-upgrade` sends about 130 writes under IDs to 0.4.0, 0.5.0 and 0.6.0, and repeats each after the upgrade.
Before the fix 40 repeats were wrong, all of these two kinds. CI runs it, so the next such change fails there.
