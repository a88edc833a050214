# Half-full packets wasted a full link

**How it showed.** `TestFarWritersPastTheirLinkAreRefusedAtOnce/30ms/2` wants 1,530 writes a second, nine tenths of what its link carries. Its seed gave 1,484, and the row was made an expected failure.

**Cause.** A keeper whose credit had run out looked again at each step, so every write left as soon as its own bytes were paid for. That made 1,500 bundles a second of one write each, with 26 bytes of header, in 750 half-full packets.

**Fix.** In an overload, credit that has run out gathers for 5 ms before more bulk work leaves (`order/send.go`). There are then 420 bundles a second. Over seeds 1 to 24 the link carries 1,598 to 1,738 writes, with a mean of 1,668. It was 1,484 to 1,695, with a mean of about 1,595. The row is strict again.

At round trips of 90 and 200 ms it gains 9%.

**Left.** At 600 ms the same rule carried 7% more, but the feed's way was then full too. Its queue swung up to 190 kB, and a small writer waited 2 s, against 0.8. So paths of 300 ms or more do not gather.

Gathering outside an overload slowed a bulk writer by about 6% over eight seeds, so it is not done.

**Wrong guess.** That the link should gather them. Three such rules left the mean where it was, and a fourth on top of the fix lowered it by 35.
