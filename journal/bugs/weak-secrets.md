# A weak secret was accepted, and tokens let guesses of it be tested

**Found by** a model-run tester of limits and guards (`test/cases/operating/guards.py`).

**How it showed.** `atoll init` took `aaaaaaaaaaaaaaaa`. A token starts with four bytes of one SHA-256 of the mesh's first secret.

**Cause.** Only a secret's length was checked, and a mesh was named by a hash of it.

**Fix.** A secret that `init` makes now starts with a random name, as later ones did, so tokens owe nothing to it. `init` refuses a given secret that is estimated at under 64 bits. A mesh that already has one starts with a warning, and `atoll new-secret` changes it.

**Tests.** `TestWeakSecrets`, `TestAMadeSecretCannotBeTestedAgainstItsMeshsName` and `TestMistakesAreNamed`.

**Left.** The estimate counts length and variety, and knows no dictionary, so it passes a well-known sentence. A mesh that is founded with a given secret is still named by its hash.

**Options that lost.**
- A slow hash in tokens. A joining node has only the secret, and cannot tell a new mesh from an old one, whose tokens must go on working. Released Go clients also refuse a token whose name changes.
- An estimator with dictionaries. It builds them at every start of the program, and a cache has 64 MiB.
