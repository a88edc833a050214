# `ATOLL.ONCE` refused increments that were within the limits

**Found by** a model-run tester of transactions (`exact/once-refuses-increments-within-limits`).

**How it showed.** 330 increments of keys of 220 bytes got `ERR too much old data`.

**Cause.** The note names each counted key, and had to fit the 66 KiB that are meant for the answer.

**Fix.** At feature level 2 only the answer has that limit.

**Test.** `TestAnIDMayCountAsManyLongKeysAsATransactionMay`.

**Cost.** None.
