# A polite stop cut a pipeline, and its resend counted twice

**Found by** a model-run tester of the app port: `test/cases/count-once/polite-stop-cuts-pipeline-counts-twice`. With redis-py at its defaults, about 500 increments counted twice within three restarts. A kill was safe.

**Cause.** A stop answers what it has parsed, and closes. The client has too few replies, and sends all of its pipeline to the next process. The node had answered all that it knew of, so it left no attempt in its file.

**Fix.** If a stopping connection has half a command, or more input comes within 0.1 s, its pipeline so far is left as an attempt.

**Test.** `TestAPipelineThatAStopCutsIsKnownToTheNextProcess`.

**Cost.** A client that had gone on to a new pipeline just like its last gets `UNCERTAIN w:resent` for it. A stop takes up to 0.1 s longer.

**Second round.** Another tester sent two slow pipelines on one connection (`test/cases/count-once/stop-cuts-second-pipeline`). A slot in the file has only an attempt's first start and its last three, so the second pipeline's was dropped. A stop now writes every start, in several slots. The case is the only test of that.

**Left.** A client that pauses for over 0.25 s within a pipeline, just at the stop. A kill between two parts was left too, and is [now covered](restart-forgot-undelivered-reply.md).
