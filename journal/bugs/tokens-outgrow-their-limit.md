# Tokens outgrow their limit after thousands of standby crashes

**Found by** a model-run tester of limits. It is open (`limits/tokens-outgrow-limit`).

**How it shows.** After 2,600 crashes, the next node refuses a token. After 5,100, a new session gets none. It is a refusal, and no answer is wrong.

**Cause.** A crash of a standby begins a new origin, and a token has a range for each origin that its node holds. A session that has moved carries two such lists.

**Not fixed.** These were weighed on paper, and none was built.

| Option | Why not |
|---|---|
| Drop old origins | A node that lacks them, such as one of a site that has long been away, would serve older values. |
| Leave out of `Elsewhere` what `There` has | A cache asks for no proof of `There`, and could then serve through a keeper that lacks the rest. It only doubles the limit. |
| Write one list as a difference from the other | Released Go clients read and join tokens. It only doubles the limit too. |
| Name all origins below the mesh's floor by that floor | It could lose nothing. But it needs a new form of token, behind a feature level, and a proof for nodes with emptied or restored disks. It does nothing while a node is away. |

**Cost.** None.
