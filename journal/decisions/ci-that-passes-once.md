# CI must pass on its one run

## The problem

A session's work did not land, because two tests failed in CI's last stage. CI took about 35 minutes, stopped at its first failure, and the kept end of its output had lost the race report.

## Finding flakes

I built the tests once, and ran 5 to 13 packages and cases at a time on six cores for 95 minutes. That is several times as crowded as CI.

| Failure | Rate | Cause | Whose |
|---|---|---|---|
| A race in `cmd/atoll` | At once, when its test ran alone | Two nodes in one process set `MemProfileRate` | Harmless |
| `TestWhatTheHostLeavesOut…` | Once, in CI | [A wait began too early](../bugs/wait-for-a-close-began-before-the-question.md) | Product |
| `TestALongPipelineIsAnswered…` | 22 of 30 | [A long path counted as a queue](../bugs/long-path-held-back-every-pipeline.md) | Product |
| `mget-gap-then-split` | 4 of 18 attempts tore no pair | Its window was 5 to 50 ms, and no attempt after the third could hit it | Test |
| `solo-truck-keeps-its-writes` | Once | It waited for only one end to notice a split | Test |
| `TestAStreamIsSlowedAndNotRefused` | 3 of 13 | A stall of the test's process ran the node's clock | Test |
| `TestAPipelineThatIsTooLongToSend…` | 7 of 16 beside the longest pipeline, 0 of 18 alone | Both burst in the same second | Test |
| `TestUnreadRepliesAreBounded` | 1 of 46 | By elimination: the kernel can grow a reader's buffer to 32 MiB, and I saw 24 | Test |
| `TestCallsEndWithTheirContext…` | Once | The close could overtake the cancelled call | Test |
| `TestAConnectionPastTheLimit…TLS` | Once | By reading: a refused connection counts until just after its close | Test |

Seven more tests failed once each, and are unchanged. I take them for starved: the drill's report said so, and the others ran 32 at a time on the six cores while the host stole up to five of the machine's.
One deserves a second look. In `TestLeadersThatWakeTogetherServeNothingOld` the woken host served the old value, and the other two nodes logged nothing after their freeze. That is right only if they stayed silent for 2 s, where the test freezes them for 0.7 s. With 1.7 s it passed 6 of 6.

## The order of stages

| Option | Result |
|---|---|
| Virtual time beside the Go tests in real time, as before | Those tests fail when starved, and the host steals most when all cores are busy |
| Virtual time beside the cases | Chosen. Most cases use a tenth of a core, and 675 of 676 runs held |
| Compile everything first, beside the linters | Chosen, so that no compiler starves a test |
| The longest packages first, four at a time, with eight tests each | Chosen. `cmd/atoll` under the detector took 222 s with six at a time here, and 215 s with 32 in CI |
| Drop `test/quick` | It repeats tests, but nothing else checks the README's command. Kept |
| Folders in memory | Syncs here took under 60 ms, so it would mend nothing |

The stages' times here add up to about 24 minutes. I ran the new script only with the tests stubbed out.
