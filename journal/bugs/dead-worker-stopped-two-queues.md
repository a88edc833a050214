# One dead worker stopped all others on two queues (2.5)

**Found by** a model-run tester of the clients, also with real RQ.

**Seen.** After a worker's node had died, no worker in `BLPOP high low 0` got a job.

**Cause.** The host had one mark for each waiter, of when it was first passed. Each try's look at the empty queue cleared it, so the dead waiter was never overdue.

**Fix.** The mark belongs to the waiter's place in one line.

**Tests.** `TestADeadClientOfTwoQueuesCostsOneWait` and `jobs/two-queue-worker-gets-no-job-after-a-crash`.
