# A deleted user could flush the mesh

**Found** on 12 processes. A cache was killed, a user with `+flushdb` was deleted, and that user sent `FLUSHDB` as the cache started. It got `OK`, and the keys were gone.
Its rights were checked against the old disk, and it then waited for a keeper. Ordinary writes are checked again after such a wait.

**Fix.** A flush checks its rights again for each page of keys. So does a change of users, once its node has company: it had the same gap, though only a test could hit it.

**A flush that was sent again** started from the first key, and passed all the markers of the last try. Through a cache, on two cores, tries on 300,000 keys deleted 95,000, 74,000, 71,000 and 54,000.
Markers are not freed while a node is away, so a larger store would never have emptied. A flush now begins where the last one stopped, and goes round. On 500,000 keys with a node away, full tries deleted 82,000 to 98,000.

**Left.** It says `OK` only after a whole round within its 2.5 s. That round took 2.2 s for those 500,000 markers. With many more, the keys go but the answer stays `TRYAGAIN` until the markers are freed.
