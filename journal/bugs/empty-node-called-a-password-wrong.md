# An empty node called a good password wrong

**Found by** a model-run tester of users and guards (`test/cases/guards/new-node-calls-a-good-password-wrong.py`).

**How it showed.** Clients took `WRONGPASS` as final, and did not try their sound node.

**Cause.** A login was judged by a table that had not come.

**Fix.** An empty node answers a failed login with `TRYAGAIN`, or 503. One that expects news holds the login first, and parses nothing behind it meanwhile.

**Tests.** `TestAnEmptyNodeCallsNoPasswordWrongAndStillGivesItsStatus`.

**Cost.** A password that is really wrong gets that answer too, until the node is sure.
