# In a merge over a thin link, repeated answers and backlog shut out a site's writes

**Found by** `TestASiteThatRejoinsOverAThinLinkRunsEveryCommandOnItsOwnCollections`, on 1 seed of 8, once heads had grown.
Stream commands got "the link to the keeper is full". The larger heads were suspected, but a trace of the link showed two other causes.

**Causes.**

- Two links carried backlog over one radio of 0.5 Mbit/s. One took the other's queue of 60 ms for part of the path, and then filled the radio.
  The link with the site's writes gave way, down to 3 to 5 KB/s, and lost up to 30% of its packets.
- The host asks for a row's state again after 1 s. Each repeat was answered, though the first answer was still queued.
  The queue that writes share grew to 24 KB.

**Fix.** Before backlog takes a queue for part of the path, it allows one more packet's time, up to 40 ms.
A Scout does not repeat an answer that its link has yet to deliver. With either change alone, 1 seed of 8 still failed.

**Tests.** `TestBacklogDoesNotTakeAnotherLinksQueueForPartOfASlowPath` and `TestAnAnswerThatTheLinkStillHasIsNotSentAgain`.

**Cost.** If a slow path really grows by that little, backlog gives way until its least delay is forgotten, within a minute.
A Scout remembers each key that it has answered for a second or two. Neither cost was measured.

**Left.** A longer queue of another link can still pass for part of the path.
