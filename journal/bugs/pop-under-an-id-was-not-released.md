# A pop under an ID kept its job out of the list (2.1, 2.2)

**Found by** model-run testers of the clients and the guards, and the design review.

**Seen.** A pop under `ATOLL.ONCE` ended `UNCERTAIN`, in a long split or as its user was revoked. Its job never came back.

**Cause.** The node released nothing while the client was there, since that could repeat the ID. But a client may give up, or lose the right.

**Fix.** Every try whose answer the node has not passed on is released. A repeat that comes first still gets the job.

**Tests.** `TestAPopInDoubtIsReleasedUnderAnIDToo`, and in `jobs/`: `go-pop-in-a-long-split-loses-its-job`, `later-pop-erases-a-job-in-doubt`, `closed-pop-under-an-id-keeps-its-job-out` and `revoked-workers-pop-under-an-id-loses-its-job`.
