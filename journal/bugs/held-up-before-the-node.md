# A write that the network held up replaced its session's later one

**Found by** a model-run tester with a record of all requests (`test/cases/sessions/earlier-token.py`). The manual admitted it.

**How it showed.** A proxy holds `SET beds 12` for 1 s. The client gives up, takes its earlier token to another node, and saves 11. It later reads 12, and 11 is in no history.

**Cause.** The host ordered a session's writes by when they reached their nodes, and this one reached its node last.

**Fix.** A write also says when its connection last gave or took a token (`Turn.Since`). The host refuses it if the session has written that key through a connection with a later time. A refusal renews the time, since an app that reads it has not left. Connections that use `IFLOST`, such as the Go client's, already had a ceiling, and are left alone.

**Tests.** `TestWhichWritesAreOutOfTurn` and `TestAWriteIsDatedByItsConnectionsLastTokenUntilTheAppIsRefused`.

**Cost.** Two connections that share a token, and write one key in turn without handing the token over, get one `TRYAGAIN` at each turn. That cannot be told from the bug. A count of moves in the token would have refused them on every key, and for good. The host keeps up to 262,144 entries.

**Left.** The host's memory ends with its epoch. A write that is held up together with the `ATOLL.SESSION` before it looks new. Across a split the old host never hears of the move.

**Second round.** A model-run tester of the fix broke the renewal in both directions. A held-up `SET`, `GET`, `SET` renewed its own time with its first refusal (`test/cases/sessions/held-pipeline-renews-itself.py`). And a pool that shared a token had 42% of its writes to one key refused, since each refusal made that connection the newest (`test/cases/commands-run/pool-with-token-refused.py`). There are now two times. The host records when a connection took the token, and compares that with when the other was last used: its last reply before the app sent more. So the cost above is gone, but for one refusal on a connection that was idle while another took the token. The test is now `TestAWriteIsDatedByTheLastReplyThatItsAppWentOnFrom`.

**Third round.** A model-run tester of apps found three more.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `sessions/held-write-beats-http-or-iflost` | A write with a ceiling did not tell the host of its session's move | It does, and is still not checked itself | `TestAWriteWithACeilingStillTellsOfItsSessionsMove` |
| `commands-run/pool-with-token-refuses-large-values` | Only a burst under 512 bytes showed that the app had gone on, so a larger write was refused for good | Any input does, if the client's kernel has acked the last reply | `TestALargeWriteIsDatedByItsLastReplyToo` |
| `commands-run/handed-token-starves-far-writer` | Two apps with one token are one session, and the nearer always overtook the other | An app that takes two such refusals in a row, and goes on, has not left. Its connection is spared those checks for 5 s | `TestASessionIsSharedOnlyIfItsAppRetriesAndIsOvertakenAgain` |

A new session ID after a refusal lost on paper. The session's held-up writes under the old ID would then pass, and a Go client would hand the old ID back with its next call.
The cost is two refusals in every 5 s for such an app, and no cover for a write that it abandons in that time. An HTTP request has no connection to remember by, so it [gets a new session with a floor](shared-token-starved-http.md).
