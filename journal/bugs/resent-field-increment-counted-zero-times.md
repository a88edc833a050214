# A resent increment of a field counted zero times

**Found by** a model-run tester of the core (`test/cases/core/resent-member-increment-counts-zero-times.py`).

**How it showed.** Both sides of a split ran one `HINCRBY` of 5 under one ID, and one side had deleted the hash first. The merge gave 0.

**Cause.** The run that had lost with its hash still passed for a twin in the value, so the other run was taken back too.

**Fix.** A run is a twin only if its collection's head shows its record, or a later write that counted on from it. The first fix lacked that second part, and a model-run tester of it made 10 and 1 end as 21 (`TestADeletedRunIsATwinIfAThirdIslandCountedOnFromIt`).

**Test.** `TestARunThatLostWithItsHashIsNoTwin`.

**Cost.** A look at the head while twins are sought. Not measured.
