# `init` accepted a well-known phrase as the secret

**Found by** a model-run census of this journal; see [weak-secrets.md](weak-secrets.md).

**How it showed.** `correct horse battery staple` passed for 64 bits.

**Cause.** The estimate goes by length and variety.

**Fix.** Sixteen stock phrases and placeholders count for nothing. That narrows the hole and cannot close it: the same text is a good secret in one run, and has been published in another.

**Test.** `TestWeakSecrets`. `TestOpenATokenLetsAGivenSecretBeTested` shows what is left.

**Cost.** None. A mesh that has such a secret starts with a warning.

**Not fixed.** A token still lets guesses of a given secret be tested, as any captured packet does. These were weighed, and none was built:

- Refuse every secret that `init` did not make. The manual allows a given one, and this project's own fault tests found their meshes with a phrase.
- Give such meshes a name that owes nothing to the secret. Released Go clients refuse a token whose name changes, so only new meshes could have it, and a joining node cannot tell those from old ones.
