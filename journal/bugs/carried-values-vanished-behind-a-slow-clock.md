# Carried values vanished behind a slow clock

**Found by** a model-run tester of storage (`storage/carried-values-vanish-behind-a-slow-clock`).

**How it showed.** A cut-off site with no clock batteries loses power, and so its clock falls behind. It saves values with a short deadline. A file carries them to the other site, which ended them at once and listed nothing. The file back ended them at home too.

**Cause.** A host archives a value whose deadline is from another clock, and had passed when the two clocks met. It took the start of its epoch for that moment. A file's merge opens no epoch.

**Fix.** The moment is now the last at which the host expected records that it has not ordered: while any member takes in a file, or the host has a parcel or a backlog. That covers a slow merge by link too.

**The same loss by link.** Two islands that both rebooted with no clock got the same setting, whatever time each had lost. Each now adds under a second to its clock, by the time at which it stopped. About one pair in a thousand still shares a setting.

**Test.** `TestAValueWhoseDeadlineAMergeLeapsOverGoesToTheHistory`. Its two files fail without the first fix, and its two reboots without the second.

**Cost.** A host looks at its members' accounts in each pass. No command does more.

**Not done.** A link gives both sites one clock, and a file cannot: it does not say how long it has travelled. So a deadline from a clock that is ahead ends late at the other site, unless a later file brings its end. Bringing it forward there was rejected on paper, since the file back would then end it early at home.
