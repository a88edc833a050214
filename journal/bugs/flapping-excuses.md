# The judges' excuses for flapping paths are too wide

A model-run reader who had not written them read the excuses that came with the fix for flapping. Two tests of long paths had been loosened, and are back at 5 s, with what misses it marked as expected to fail. `sim.flapped` no longer counts a break that healed before its window, or a node's crash. `Flapping.Outages` now counts the whole of a wait that outlasts the last flap; one of 13.5 s had passed. These are not yet mended:

- The drill takes three equal splits as turmoil for the whole mesh, so stale reads and second hosts within one side pass. It should also judge the flapping as one split.
- In `Flapping.Outages`, one node that is served covers its whole side.
- `flapForLong` stops probing before the recovery, and any earlier bad link turns its check off.

Other readers found three more that are looser than they need be. The audit's `replaced` accepts any value that a node could have listed. The simulator and the audit write off every wiped disk before they require outcomes to settle. And `rotAll` undoes damage that loses a write or goes unrecognised.
