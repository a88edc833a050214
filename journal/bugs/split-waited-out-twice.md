# A split just after a handover was waited out twice

**Seen** in one storm, as waits of 5.06 s in an island of two healthy nodes. I first took it for luck at the limit, and then for a standby whose tail was full. It was neither.

**Cause.** A new host continues its predecessor's origin. If a split comes before the predecessor's last batches, the host waits 2 s for them, and then ends its epoch, since it cannot continue that origin.
By then its barrier had forgotten those batches. The next epoch named them anew, and waited for another 2 s.

**Fix.** The host ends its epoch as soon as no member has them. The next epoch then keeps the date on which they went missing.

`TestASplitJustAfterAHandoverIsWaitedOutOnce` broke the 5 s promise on nine seeds of ten, and now on none.
