# A cache's PEEK gave too low an age

**Found by** a model-run tester of apps (`test/cases/fresh-reads/peek-age-too-low-on-cache.py`).

**How it showed.** In a break of 1.4 s, a cache gave an age of 1 ms for a value that had been replaced 1,354 ms before.

**Cause.** It dated a remembered state by its arrival, and an answer from its keeper not at all.

**Fix.** Both are dated by the proof under which they were served, and a write's state by the write's arrival (`freshAt` in `internal/cache/front.go`).

**Test.** `TestAPeekCountsTheAgeOfTheAnswerThatItRemembers`.

**Cost.** None.
