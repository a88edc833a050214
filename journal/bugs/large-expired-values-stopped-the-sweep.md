# Large expired values stopped the sweep

**Found by** a model-run tester of storage (`storage/large-expired-values-stop-the-sweep`).

**How it showed.** The deadlines of 1,100 values of 30 kB passed in a power cut. Hundreds were never ended, and the idle host used over a core.

**Cause.** A request of chores was bounded by its keys' names, but each end archived its value. The host refused it as too large, and the sweep sent it again.

**Fix.** The host runs a request's chores until they fill a quarter of a batch, and answers that the rest are postponed (`island/order/chores.go`). Only it knows what each will log. That covers the sweep, reads of overdue keys, tidying, and deadlines that are brought forward.

**Test.** `TestLargeValuesThatExpiredInAPowerCutAreSwept`.

**Cost.** Three comparisons for each op at the host.
