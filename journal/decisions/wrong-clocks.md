# Wrong wall clocks

## The problem
A site that booted in 1970 and then with the right time put the whole mesh in 2084. Three rules did it together: the meta file paired the
mesh time with any wall time, a restart added any wall time since, and a merge took the greater clock. The horizon was then 2084 less the age.
On the old code the scripts in `internal/sim/clock_test.go` also fail for one host that is 5 hours ahead, and for a wrong founder.

## The guess
An island that is 5 hours ahead on all nodes cannot be told from one that was off for 5 hours, and the second must keep winning. So some error
has to be believed. The options, none measured beyond the scripts:

| Option | Why not |
|---|---|
| Never add time off | A site that is off overnight loses to yesterday's writes |
| Cap the time off at 7 days | A clock in 2084 would still put the island 7 days ahead. Ignoring it leaves the island behind by its real time off, often seconds |
| Keep each node's usual error | More state. Taking the lesser of "with the last error" and "with none" covers the same cases, and errs only behind |

## The merge
A count of guesses alone fails: a site that was in a cupboard for months has fewer than a mesh that is switched off each night, and would take it
back by months. Measured time alone fails too: after a restart of 10 s, drift can outweigh the gap. So a reading has measured time, less an hour
for each guess. Stamps that were already given cannot be mended, since they are part of states that must join the same everywhere.

The limit of 7 days would leave a stored mesh behind for good, with a warning that nobody could clear. An operator's command was the other way
out. The correction after 6 hours needs no operator, and also takes care of drift and of a founding with no clock.

## The horizon
The first idea was to subtract all guessed time from the horizon. That lengthens retention for ever, and does nothing for an island whose clock is
behind: its new writes look old. Milestones on each node's own boot clock need no trust in any stamp. They cost under 150 entries in the meta file.
The price is that an absent node stops removal, and that a new host must first run for the age.
