# A token let guesses of a given secret be tested

**Found by** a model-run census of this journal; see [well-known-secret.md](well-known-secret.md).

**How it showed.** A token began with four bytes of a hash of the mesh's first secret. Its seal was keyed by another hash of it. Apps put tokens in cookies and logs, so anyone could test guesses offline.

**Cause.** Nodes that share only a secret had nothing else to agree on.

**Fix.** `atoll init` draws a random name for a mesh whose secret is given, and tokens are marked and sealed with that. It goes ahead of the adverts on each link, into each node's saved state, and into carried files.

- A node that has met its mesh and got no name knows that the mesh is from an earlier release, and keeps the old name.
- Sites that were founded apart keep all their names, take tokens with any, and give the oldest to new sessions. A session keeps its first name, since the Go client refuses a change.
- A new node holds `ATOLL.SESSION` for up to its first 2.4 s, until it has a name. After that it refuses for now; see [unmet-node-guessed-at-tokens.md](unmet-node-guessed-at-tokens.md).
- `atoll recover` in an empty folder draws a name too. That mesh cannot know its earlier one, so it takes a token with any, and refuses it by its records as before.

**Tests.** `TestATokenOwesNothingToAGivenSecret` fails without the fix. `TestASessionKeepsItsFirstName` and `TestTheOldestNameStays` cover the rules.

**Cost.** About 20 bytes at the start of each link, only in such meshes. A token of a site that was founded apart gets `ERR`, where it got `STALE`, until a first file or link has come from there. A Go client of 0.4.0 whose session has another name of the same mesh refuses `Resume` of a token with the oldest.

**Since replaced** by [refusing chosen secrets](../decisions/only-drawn-secrets.md), which closes what follows.

**Left.** A mesh that release 0.4.0 or earlier founded with a given secret keeps its name (`TestOpenATokenOfAnEarlierReleasesMeshLetsAGivenSecretBeTested`). No new name can close that:

- The tokens that it has given out already hold the hash.
- The Go client of 0.4.0 refuses `Resume` of a token whose name is not its session's. In one run an app resumes a token from before the upgrade, and in another it never will. The node sees the same greeting in both, and the first needs the old name.

Changing the secret closes it with no stop, since the name is then the hash of a dead secret. A captured packet also lets guesses be tested, whatever the tokens hold.

**Options that lost.** One fixed name for all such meshes would take another mesh's tokens, and leaves the seal with no key. A slow hash only raises the price of a guess.
