# A reworded refusal was no longer final

**Found by** a model's review of the design.

**How it showed.** A keeper sent a refusal to a cache as English text, and the cache compared that text with its own. Release 0.5.0 reworded the error for a runaway script. So between releases a cache answered `TRYAGAIN` in place of `ERR`, which invites retries. A session's check for late writes, the signs of overload and a cache's gifts also went by text.

**Fix.** `data/refusal` has a code for each reason, and one table of words and finality. The code crosses links, with a detail only for a full store or a disk's error. The app's node words it. A code from a later release is passed on, and is not final.

**Tests.** `TestARefusalIsFinalInAnyWords`, and those of `data/refusal`, which also fix the codes' numbers. The first fails if finality goes by words again. No test failed when a keeper sent only words, so `TestARefusalInAKeepersOwnWordsStaysFinalAtItsCache` was added, and does.

**Left as it was.** Apps still get text, since the Redis protocol has nothing else. `data/phrase` keeps the words that clients look for.
