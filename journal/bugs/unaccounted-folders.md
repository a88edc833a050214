# `NOT_SAVED` for a saved write, after a new disk or `forget`

**Found by** the tester of [the directory](one-directory.md); the manual had admitted both. A cut-off node took in two newcomers, and came back with an empty disk. Or a cut-off site was forgotten.
Either way an island that nobody missed saved a write, the roll called it `NOT_SAVED`, and the app's second try counted twice.

**Cause.** The roll asked IDs. An empty folder answered for the old one, and a forgotten ID was not asked.

**Fix.** Each folder has a random identity and a state in the directory (`view/folders.go`). It counts as absent, whatever becomes of its ID, until `atoll forget --lost`.

What would not do:
- A waiting period after `forget`. A cut-off island can save a write at any later time.
- Excusing a short absence, or a single node. One node and one empty newcomer are an island, and to the survivors that looks the same as a crash.
- Dropping the late write. It was saved.
- Moving a folder's count at every start. After a site's power cut all directories would differ, and fill the links as it rejoins. The count moves only around a polite stop.

**Tests.** `TestAnEmptyFolderDoesNotAnswerForThoseThatTheOldOneTookIn` and `TestAForgottenNodeMayHaveSavedAWriteUntilItIsWrittenOff` in the simulator, and `TestAFolderIsUnaccountedForUntilItIsWrittenOff`.

**Cost.** After a disk is replaced or a node is retired, unused IDs are `UNKNOWN` until an operator writes the folder off. The simulator and the audit now take that step before they require every outcome to settle.

## A polite stop is not final

At first a folder that was seen to stop needed no write-off. But it can be started again out of reach, save writes, and then be forgotten or emptied. Its writes were called `NOT_SAVED`.
That was known from reading. `TestANodeThatWasSeenToStopMayHaveRunSince` showed both forms, and the exemption is deleted.

The other way was to bind the folder to its word, so that it runs no ID and takes in nobody until it has met its old island. A site that restarts politely during a split would then be out of service until the merge.

## Left open: a folder from an old copy

`TestOpenASnapshotAnswersForThoseThatItsFolderTookInSince` is an expected failure. These runs look the same to X and to the main island:

1. X is cut off and crashes. It is started in reach again. An ID is asked for, which nobody has used.
2. X is cut off, and its folder is copied. X takes in two new nodes, stops, gets the copy back, and is started in reach. The two save the ID, and it is asked for.

Only the newcomers know of the difference. Answering `UNKNOWN` in both would need an operator after every crash. A file's birth time [tells a plain copy](copied-folder-answered-for-its-original.md), but not a snapshot.

## Left open: one absent node stops every `NOT_SAVED`

`test/cases/count-once/outcome-unknown.py` wants an answer while one cache is off. These runs look the same to the island:

1. A cache is off. An ID was used only here, and did not run.
2. That node, as a standby or relay, got a copy just before it was cut off, from nodes that have since restarted. It has taken in a newcomer, and the two have saved the ID.

A node with no copy runs no ID. So the answer could be given if each node's directory entry said "may have a copy", synced by whoever feeds it or enlists it before doing so. That puts a sync ahead of every new standby, and was not built.

**In `cases/`:** `count-once/not-saved-after-forget`, `count-once/not-saved-after-new-disk`.
