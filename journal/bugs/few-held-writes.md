# A cache's retries waited behind a replay of almost nothing

**Found by** `TestTheSearchCostsACrashNothingAndASplitLittle`, on one seed in 15 of its one-way cut.

**How it showed.** The new host was there after 3.0 s, and some writes waited 3.9 s.

**Cause.** Held writes go at twice the speed at which they came, and retries skip that wait. These had timed out at one keeper and were retried at another, which did not know them.

**Fix.** Up to 32 held writes go at once. With more, such a retry still waits its turn, for up to 1.25 s.

**Test.** `TestAFewHeldWritesGoAtOnce`.
