# A remembered password beat the environment's

**Found by** a model-run tester of users and guards (`test/cases/guards/remembered-password-beats-the-environment.py`).

**How it showed.** After a restart with `ATOLL_PASSWORD`, only the old password worked.

**Cause.** The variable was the default of `--password-file`, so any source of that flag beat it. The secret had the same fault.

**Fix.** Such a variable counts as the environment's setting of its flag. The folder notes that its password was replaced, so that a later plain start does not go back to it. That note is a file of its own: a tester found that one in `settings.json` kept 0.4.0 from starting.

**Tests.** `TestNoStartFallsBackToAnOlderPassword`.

**Cost.** That later start is refused until it is given a password, or `--password-file=`.
