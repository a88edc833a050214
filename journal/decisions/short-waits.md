# Waits that the guards added

**Problem.** The search, the read barrier and the ceilings on a session's writes each make writes wait. Of 3,000 storms, 2 had a wait of over 5 s, and 13 more had one
on a thin or long link. That is too few to sort, so I also ran storms with the limit at 4 s.

| What held the writes | Fix | Other options |
|---|---|---|
| A site restarts. One end of a new link took its own live member for a twin, and stayed shut for 3 s. The other end searched for as long | It opens once the other end has, unless a second boot has claimed the ID | I first blamed each booting node for being a new contact. Their flags last only 0.1 to 0.3 s |
| After 3.5 s with no host all nodes lapse, one after another, and each of the last calls an epoch | Time with no host does not count, up to 3.5 s | A longer `lapseAfter` would also keep a node that does lag |
| Each keeper that restarts in an island of caches searches for 1.5 s, and has stopped their host | No search before replacing a host in view | |
| Behind a satellite no node can fetch a tail in 0.5 s, so all lapse in turn | The grace is two round trips | A longer grace for the host, so that it lapses last, changed nothing in a script, and I took it out |
| No node is ready, and a lapsed host fetches a backlog that a restarted keeper has | The standing *owing*, below joined | Ranking it with joined leaves the choice to RAM |

I left the refusal of a write that was held for over 1.8 s. It costs a retry, about 0.35 s in the storm that showed it, and a new ceiling would have to reach the cache that passed the write on.

**Figures.** Of the first 1,500 storms, 2 had a wait of over 5 s before and none after. Five more had one on a bad link, both before and after.
I ran 46 seeds that had had long waits, each with three timings, and excused no bad link. Without the last two fixes 12 runs had a wait of over 4 s, and 4 of over 5 s.
With them, and with the host's longer grace, 8 and 3 had. That is within chance, so the evidence is the scripts in `internal/sim/waits_test.go`.

**A wrong guess.** At first only records in reach made a node owing. A restarted node whose holders had not reported yet then outranked one of those holders, and in one run it would have served a stale read.
Now any named record counts.

**Not solved.** If a holder turns up after the opening, only the host learns of the debt, and the others look fitter than they are. It lapses, the next node calls, and the first forgets its debt and is ready again.
In a script with a 1 Mbit/s radio, two nodes took turns for 2 s.
