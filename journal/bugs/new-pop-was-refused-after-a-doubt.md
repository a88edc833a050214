# A new blocked pop was refused after a doubt of its list

**Seen.** Across 600 ms, 10 of 40 new pops got `TRYAGAIN` after a write to their list had ended uncertain on that node (`test/cases/clients/blocked-pop-is-refused-after-a-doubt.py`).

**Cause.** A pop waited out refusals only once it had joined its line, and the key's floor refused it just before that.

**Fix.** It counts as a blocked pop from its first refusal on.
