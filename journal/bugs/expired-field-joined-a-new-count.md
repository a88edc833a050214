# A field's expired counts were added to its new one

**Found by** a model-run tester of [the fix that keeps them](renewed-fields-count-was-replaced.md), which caused both of these. No release has them.

**How it showed.** A field or a score of 100 expired in the south, which then counted 5.

- The north added 3, and renewed nothing. The merge gave 108, where a string gave 5 with 103 as a conflict.
- The north renewed it. The south let three more windows of 1,000 expire, while a cache stopped and a file was carried out. The merge gave 3,105, where a string gave 105.

**Cause.** A [dormant count](../decisions/dormant-counts.md) woke whenever its head showed its write again. Beside a new collection, an edit brings the old records back as a renewal does. And a renewal brings back all that have expired since.

**Fix.** A merged head names the records that came back with a change of deadline that the other side had not seen, and those of them that the renewing side had. Only their counts wake: the ones that it had, and the first of the rest. The other side's count in a lesser era is added only to a window that has woken.

**What was rejected.** Waking only the first window needs one set less. But it leaves out the second, if a member is renewed in two splits and not written between them. Marking an edit's records as lapsed needs no new set, but shuts out a third site's later renewal.

At first a change of deadline counted as unseen if its log had any write that the other side lacked. On a real mesh one side keeps its log, so its edit under an old, longer deadline still passed for a renewal. A head now names the deadlines that it has shortened.

The sets were also first dropped at the next expiry. A fuzzer of limiters then listed the added count as a conflict, in 11 of 1,500 keys.

**Left.** The old count is still added if the south first extends that old deadline and then shortens its own, while the north edits in the log that set it (`TestOpenAnEditPassesForARenewalAfterTwoChangesOfDeadline`). Telling those apart would take the record of its last `EXPIRE` in every head. The windows that are left out may be listed as conflicts, from their shelves.

**Test.** Eleven stories in `TestARenewedCountIsWholeBesideOneThatHasBegunSince`, and the cases `types/ended-field-joins-a-new-count` and `types/expired-windows-join-a-renewed-field`. `TestNoRunIsTakenFromACountThatNeverHadIt` expected the wrong sum for a field, and now expects what a string gives.

**Cost.** It needs feature level 2. A head that a renewal has brought back has two more sets of records from then on. One whose deadline was shortened has about 20 more bytes, and 15 for each further log. Other heads are unchanged.
