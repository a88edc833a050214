# A split that apps hardly notice

**Problem.** When the host's site left `tidewater`, a write waited up to 5.3 s, 11,557 ended `UNCERTAIN` in a run, and 41,000 were refused.

At the default, a cut-off side may open no epoch for 2.45 s. With `--longest-trip 200ms` it opens at 0.7 s.
