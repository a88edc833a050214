# What a script has shown in a merge can still go back (open)

**Found by** a model-run tester of [the first fix](read-went-back-after-a-script-in-a-merge.md), which did not cause it.

**How it shows.** In a merge, a script on the side without the host gets 2 from `XLEN`, and the next plain `XLEN` gives 1. If a split then cuts the merge, the same script gives an old field after the new one, and `SPOP` pops a member that was shown as removed. In one run a cache's plain `HGET` went back too.

**Cause.** `ShownRows` skips streams, and bars only plain reads on the keeper that made the note. Requests to the next host carry no such floor. No fix has been tried.

**Test.** The open case `record/script-goes-back-after-a-cut-merge`.
