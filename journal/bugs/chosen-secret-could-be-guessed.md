# Tokens and packets let a chosen secret be guessed offline

**Found by** the [earlier fix for tokens](token-tests-a-given-secret.md), which left meshes of 0.4.0 open, and every packet.

**How it showed.** One hash tested a guess against such a mesh's token. In any mesh, a captured probe, beacon or carried file did the same. A right guess reads and writes everything.

**Cause.** A person could choose the secret, and no estimate can tell a good choice from a published one.

**Fix.** [A node runs only with a drawn secret](../decisions/only-drawn-secrets.md).

**Tests.** `TestNoNodeRunsWithAChosenSecretAndItsFolderGoesOnWithTheNext`, whose three refusals fail without it, and `TestAChosenSecretsSuccessorKeepsItsFoldersAndOwesItNoName`. `TestANodeServesTheFolderOfRelease010` takes a real folder through the step.

Each of the fix's three parts was then taken out alone. With no refusal, and with a successor that keeps the chosen secret's hash as its name, those tests failed. With a chosen old secret that signs probes, none did. `TestAChosenOldSecretMakesNoLink` now does.

**Left.** Packets and tokens from before the upgrade still test guesses of the old secret, and so do those of a mesh that release 0.5.0 or earlier moved off it. That secret opens only the files that were carried under it.
