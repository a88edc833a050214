# Two partings at once closed a sound link (open)

**Found by** `TestChaos` seed 610000010, in a sweep of 240. It replays only at 8d09b28, and has no script.

**How it showed.** Sites `b` and `c` each had a host from 47.7 to 49.8 s, with no real split between them. Five keepers would have served reads just over 2 s old.

**What the log shows.** Standby `c-1` is paused at 45.7 s. At 46.4 s sites `a` and `b` part, since their own link keeps failing. At 46.7 s `c-0` parts from `c-1`, which is in its own site, and in the same step closes its links to `b`.
Those had 10% loss, and are up again 0.15 s later. But the views join only after 3 s, which is the hold-down.

**Not traced.** Which branch of `shuns` in `view/parting.go` closed them. A guess: `c-0` joined in site `a`'s parting from `b`, since lost packets made its own links seem silent. No fix was tried.
