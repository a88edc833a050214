# Three keepers a site, and caches that do not cache

**Problem.** At peak the feed is about 20 Mbit/s. A 46-node site would need 900 Mbit/s of Wi-Fi for it,
and 400 copies of the store need over 100 GiB.

**What a cache does with a read.** The design left it open: keep entries for the life of a proof, push hot
keys, or keep nothing. Each node reads 750 keys a second from slices of tens of thousands, so an entry that
lives under 2 s is seldom read twice. I built only read-through. The keeper proves each read fresh, so a
cache needs no lease, its answers are as fresh as its keeper's, and a host change has nothing to invalidate.

**Keys must not go back when the keeper changes.**

- Requiring the new keeper to hold all that the old one had shown is simple and wrong: after a split inside
  a site the old keeper was a few milliseconds ahead, and the cache would refuse everything until the heal.
- So a cache remembers the states that it served, 8 MiB of them, and joins them with each answer. Only what
  it forgets becomes a floor that a keeper must hold, and it forgets only under pressure.
- A token covers all that its node held, including those last milliseconds. In 6,000 seeds, about 15 had a
  client that came back to its own cache with its token and was refused for the whole split. A token now
  names the process that issued it, which needs no proof of its own part.

**Writes** go through the keeper too. A cache with its own requester would leave nothing uncertain when its
keeper dies, but needs the keeper to sort answers out of the feed. Caches avoid the host and the standby
instead, so a host crash leaves nothing uncertain either way.

**With no keeper in the island**, the best caches become keepers of empty stores and host a *partial* epoch.
It is the ordinary promotion, plus one rule: a key is known only if this run of epochs wrote it.

**Which is the default.** A rule that follows the store's size or the write rate would keep every node a
keeper on light meshes, so a stray group could read everything. It would also shed 30 copies a site in the
middle of the first busy minute, and fetch them again over a 30 Mbit/s LAN when it ends. I chose the rule that
an operator can predict. `--role keeper` on every node is the other side; `docs/sizing.md` compares them.

## A dismissal leaves no trace in a state
The audit on real machines saw a session dismiss a conflict and, 0.7 ms after the answer, list it again. The host had just died, so the cache most likely changed keepers between the two. Joining served states protects values, but a dismissal changes only the history.
A script that moves the cache to a keeper without it failed on 5 seeds of 5. Putting such writes under the general floor would shut out every read, so they have a floor of their own, which only reads of histories must meet.
