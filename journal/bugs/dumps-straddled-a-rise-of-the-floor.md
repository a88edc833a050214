# The simulator's last dumps straddled a rise of the floor

**Found by** two of 1,100 new storms (930026 with carrying, and 930393), and once by a model-run developer on seed 26.

**How it showed.** `identical` broke, though all nodes gave the same values and conflicts. Only fingerprints, or the versions of missing keys, differed.

**Cause.** The judge's. Reading all nodes takes virtual time, and the floor rose in it. A missing key's version moves with the floor, and the judge also changes its kind of fingerprint at the first floor.

**Fix.** If any floor has moved during the dumps, the nodes agree again and are read again, up to three times. The last reading is judged whole. The earlier ones are judged too, without the versions of missing keys, and by the fingerprint that leaves out markers. A first fix threw them away, and so would have missed a difference that heals with the floor.

**Test.** Both seeds pass, with one and with two further readings.

**Cost.** None.
