# An uncertain change of deadline took its pin's, though that was out of date

**Found by** `TestAPinnedKeyIsAsIfItsWriteInDoubtHadNeverRun`, in 6 of its first 2,000 histories.

**How it showed.** An app's `EXPIRE` ended uncertain in one island, and the app sent `PERSIST` in another. Later the key got a deadline. When the first island came back, the key lasted for ever. In other histories, members that had expired came back.

**Cause.** A pin gave the timer in doubt the deadline that the pin held. That is the longest of its copies, and each later `EXPIRE` of any life of the key changed it.

**Fix.** If the life has a change of deadline from the pin's floor on, the timer in doubt does not count at all. Only a life that the app never saw takes the pin's deadline.

**Test.** Seeds 212 and 891, in `TestHistoriesThatOnceDiffered`.

**Cost.** None.
