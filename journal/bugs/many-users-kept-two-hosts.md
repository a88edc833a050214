# Many users kept two hosts after a heal

**Found by** a model-run tester of the mesh (`test/cases/mesh/many-users-keep-two-hosts-after-heal.py`).

**How it showed.** With 100 users and 1 Mbit/s, both sides granted a lock for up to 3.1 s after the link returned.

**Cause.** Each new link began with the whole table, ahead of the hello, and a heal makes several links on one path.

**Fix.** See `decisions/users-behind-the-view.md`. The case's last double grant now comes after 0.1 s, as in its control.

**Tests.** `TestManyUsersLeaveOneHostAfterAHealOverAThinLink`, also with every user changed on both sides.

**Cost.** Wire version 7. After many changes, those users wait for their transfer.
