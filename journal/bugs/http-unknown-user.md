# HTTP gave an unknown user `default`'s rights

**Found by** a model-run tester of users and guards.

**How it showed.** Where `default` had no password, any name was served, though `AUTH` refused it.

**Cause.** Any name that had never been a user's stood for `default`.

**Fix.** That holds only together with `default`'s password.

**Tests.** `TestRightsHoldOnEveryPort`.

**Cost.** A client that sends a made-up name to a node with no password gets 401.
