# Merged entries of a stream came with no event (open, seen once)

**Found by** a model-run developer, in a recorded run of merges on three cores.

**How it showed.** A subscriber got a stream's last `xadd` event 1.6 s after a heal. A read just after it lacked two entries of another site, and a split followed 0.4 s later. The final stream had both, and no further event came. That was 1 check of 52.

**Cause.** Not traced. The run was not repeated, and the recorder has not been ruled out.

**Test.** None yet.
