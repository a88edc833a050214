# The dashboard's lists misled

**Found by** a model-run tester of the operator's tools, on 0.1.0.

| How it showed | Cause | Fix |
|---|---|---|
| "No conflicts." while there were some | A list was fetched once | The first page is fetched again every 3 s, and redrawn if it has changed |
| A blank list | A page can be empty and have more behind it | The page goes on until it has a key or the end |
| A failed Restore looked like success on a phone | Its message was above the screen | The message is scrolled into view |
| Different keys looked alike | Spaces collapsed, invisible characters were invisible, and long keys were cut | Those are spelled out, and keys wrap |

**Test.** `TestTheDashboardsListsAreTrue`, in Chromium at a phone's width. Its answers come from a script, since an empty page takes a large store.

**Left.** Letters of different alphabets can still look alike. The key that is open is not renewed, but a restore of an outdated one is refused.

Two pages of the manual misled too. The alert `sum(atoll_is_host) != 1` could not fire in a split, since Prometheus scrapes only its own side. And the rolling upgrade stopped at its first node across wire versions. Both are rewritten.

**Second round.** A model-run tester of the fix found that a key settled on a later page stayed listed, and that **More** then repeated rows (`test/cases/operating/dashboard-list-wrong-after-more`). The rows were kept because the first page had not changed. A later page now ends that.
