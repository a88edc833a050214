# A test of half-closing HTTPS clients failed now and then

**Found by** a full run of the tests. `TestAnHTTPSClientThatWaitsIsToldFromOneThatHasGone` then failed 9 times in 1,200 on crowded cores.

**Cause.** A half-closing client is refused if its machine overwrote the key while it was silent for 10 ms, since a proxy may have held it. A test that was itself held up for that long met this rule.

**Fix.** The test sets its story up again if it was refused and 10 ms had passed. A quicker refusal still fails it, and so do twenty in a row. It passed 6,400 times on crowded cores.

**Cost.** None in the product.
