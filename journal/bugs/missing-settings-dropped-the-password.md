# A node with no `settings.json` had no password or TLS

**Found by** a model-run tester of users and guards.

**How it showed.** It started open, though the spare file was there.

**Cause.** The spare was read only for a file that was cut short.

**Fix.** It is read for a missing one too.

**Tests.** `TestNoStartFallsBackToAnOlderPassword`.

**Cost.** To forget all settings, remove both files.
