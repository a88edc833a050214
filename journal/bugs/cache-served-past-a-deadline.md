# A cache served a remembered value past its deadline

**Found by** seed 530002039 of [a sweep](sweeps-of-0.4.md): two keys were read 5.2 and 8.9 s late. It replays at 5afd784. No clock was wrong.

**Cause.** Only the keeper looked for overdue keys. A cache had passed on both writes, and then changed to a keeper that lacked them. It joined that keeper's "missing" with what it remembered, and answered with the value.

**Fix.** After the join, a cache looks at the deadlines of the states that its source lacks. It has the host end the overdue ones, by a write that carries them, and reads again (`role/cache/served_expiry.go`).
Hiding the value by the cache's own clock would let the key go back if a renewal is on its way.

**Test.** `TestACacheServesNoValueThatItRemembersPastItsDeadline`, for a key and for a listing. Without the fix 201 of 591 answers had the value, and with it none.
