# The simulator judged a reading while the floor rose

**How it showed.** A storm ended with `identical` broken: two caches gave different versions for the same deleted keys.

**Cause.** The product was right. A missing key's version rises with the floor, and a cache's last reads take time. The simulator reads again if the floor has risen meanwhile, but it judged the third reading whole in any case. With a far cache, all three fell in one series of rounds. A debugger on the failing binary showed that the floor had risen in each.

**Fix.** It reads until the floor stays, for up to the 30 s that a merge may take, and waits a second between the later tries. Each earlier reading is still judged, without the versions of missing keys.

The seed no longer fails on today's timing, so no test shows the fix.

**Again, with a steady floor.** Freeing a marker changes its key's version too, and a reading could straddle that record. A change in any keeper's count of markers now asks for another reading as well.
