# A burst grew old in a slow app's socket, and the watch never said so

**How it showed.** 2.4 MB of changes came at once. An app on the node's machine took 64 KiB three times a second, and got values over 4 s after they were saved.

**Cause.** A backlog was sent whole until the app had [shown its pace](slow-reader-was-never-told.md), for the sake of apps that poll.

**Fix.** The app is sent 128 KiB, and the rest as it reads. A part that goes at one read makes the next eight times as large, so an app that polls or is quick gets any burst in three parts. One that takes a part bit by bit is sent a second's worth at a time, and its pace is kept from part to part. The watch ends if the rest would take over 2 s, or if one part did and as much is waiting. An app that reads nothing for 1 s still gets all, since it may poll seldom.

**Tests.** The case `watches/burst-ages-in-a-slow-readers-socket`, which was open, and `TestABurstIsSentOnlyAsFastAsItsAppReads`.

**Cost.** A quick app waits about 1 ms twice in its first burst after 5 s without one. An app that polls gets such a burst over up to three polls.

**Left.** The first part can age unseen, and so can a burst that comes while the app has read nothing for 1 s. In both it may be about to read everything at once.
