# A node that had not met its mesh guessed at tokens

**Found by** a model-run tester of the fix in [token-tests-a-given-secret.md](token-tests-a-given-secret.md), which caused both faults. No release had them.

**How it showed.** In both, a node started on an empty folder with its link down, in a mesh that was founded with a given secret.

- Its sessions got nameless tokens, and kept them for life. Every node of 0.4.0 called those another mesh's, so each call of an app that moved there failed.
- After a change of secret, it called the mesh's good tokens another mesh's. A Go call that moved to it ended as rejected.

**Cause.** The node gave a lasting answer about names that it did not know yet. With a made secret, it took that secret's name for the only one.

**Fix.** There are no nameless tokens. Until it has met its mesh, a node answers `TRYAGAIN` if it would have to begin a session with no name, or reject a token by its name. In its first 2.4 s it holds the command instead.

- A node with no name still takes on a token, under that token's name. A refusal would let the commands behind it in a pipeline run without it, once the node has joined.
- Go clients heed no refusal of `IFLOST`, only that of the `ATOLL.SESSION` after it. So that one is refused too, even if the name has come in between. Otherwise the client would write with no ceiling.
- `atoll status` uses the Go client, and is most needed on such a node. After this refusal the client sends `PING`, `INFO` and the other reports with no session. Its reads and watches get `ErrStale`, as before.

**Tests.** `TestANodeWithNoNameBeginsNoSession`, `TestAnUnmetNodeCallsNoTokenAnotherMeshs`, `TestANewNodeHoldsATokenUntilItHasMetItsMesh` and `TestANodeWithNoNameGivesNoTokenButReportsOnItself` fail without the fix. The cases are `clients/nameless-session-is-refused-by-old-nodes`, with `OLD_ATOLL`, and `clients/empty-node-rejects-a-token-after-a-new-secret`.

**Cost.** None on a node that has met its mesh. On one that has not, and whose secret is given:

- The Go client and `atoll status` of 0.4.0 get this refusal in place of the node's reports.
- Go and HTTP calls get it in place of the node's own refusal, or of `UNKNOWN` for an outcome.

With a made secret, such a node gives another mesh's token `TRYAGAIN`, where it gave `ERR`.

**Options that lost**, by reading. Naming a nameless session later does not help one that moves first, and the Go client of 0.4.0 refuses a change of name. Giving out the secret's own name meanwhile lets guesses be tested again.
