# An import blended two lists

**Seen.** After an import and one `LPUSH` on the server, `atoll import redis://… --keep-existing` gave the list its last item a second time. The test of imports in `test/compat` has that step now.

**Cause.** That flag fills in missing members, and a server's items have only their numbers for names.

**Fix.** A list whose key has a value is left whole. A note names it, since it may be from a run that was cut short.
