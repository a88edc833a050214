# A rule with no effect got `OK`

**Found by** a model-run tester of users and guards (`test/cases/guards/rule-with-no-effect-is-confirmed.py`).

**How it showed.** `default ~beds:*` and a mistyped `<password` limited nothing.

**Cause.** Rules were not compared with the user's present rights.

**Fix.** They get Redis's errors. A password that was removed before passes, since that may be a resend. So does any of `default`'s, which may be another node's own.

**Tests.** `TestARuleThatOnlySeemsToLimitIsRefused`.

**Cost.** A script that sends such a rule now fails.
