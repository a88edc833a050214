# A slow drain was taken for an overload

**Seen.** In `tidewater` on a busy machine, a write at `camp` waited 8.5 s after `base` left. It was refused five times after the epoch had opened, while newer writes were saved.

**Cause.** A split's backlog goes oldest first. Behind a tight link it outlasted the 2 s after which a node counts failing writes as an overload. The node then refuses writes whatever their age, and holds each refusal for up to 1.6 s. So a few writes met one after another.

**Fix.** Once writes have waited for half their life with no host, no overload begins for three lives, at the keeper or at the app's node. One that had begun goes on. The price is that a true overload which begins with a split is refused about 5 s later.

**Test.** `TestASlowDrainAfterASplitIsNoOverload`. On three seeds its longest wait went from 8.7, 8.3 and 6.2 s to 5.5, 6.1 and 5.1. Its tunnel has too little room for the 5 s.

**Left.** With every processor too slow for the load, it gained little: 9.2 s against 9.4.
