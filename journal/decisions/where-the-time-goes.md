# Where the main job's time goes

**The questions for borrowed machines.** The machine that we work on loses up to a third of its processors to other tenants, and eight builds share it. `tidewater` collapsed there in its first calm seconds.

1. On one machine of 32 cores with nothing else to do, where does `tidewater`'s time go?
2. On enough machines that no node waits for a processor, what is left? That part is the design's, and the rest is the stand-in's.
