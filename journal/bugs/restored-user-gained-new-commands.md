# A restored user gained every command that was newer than its backup (4.1)

**Found by** a model-run tester of users and rights.

**How it showed.** In a split, `-@all +get` beat a later `+@all`. After an upgrade and `restore --users`, that user ran `LPOP` and `BZPOPMIN`.

**Cause.** The listing gave the rules in order of time, and then corrected each known command by name. So it granted every unknown one.

**Fix.** A listing now puts each grant before the revocations that it had not seen, or repeats those after it. Then the last rule for any command is a grant only if that grant has seen all the revocations, whatever the command's categories. Corrections by name only add.

Old backups do not name their release, and their corrections look like an administrator's own words. So a restore withholds a newer command if the line names none of that release, and revokes half of one of its categories by name. It says which. A new backup names one recent command where its line could be mistaken so.

**Cost.** A 0.6.0 backup of `+@all -xread -xreadgroup` is restored without the blocking pops. After revocations on two sides, a listing may lack one of Atoll's own commands, where a grant by name would give more than the user had.

**Left.** `+@all -zpopmin` and `+@blocking` grant `BZPOPMIN`, as in Redis: the user was given its category.

**Tests.** `TestNoListingGrantsALaterReleasesCommandThatItsUserWouldLack`, `TestAnOldListingGrantsNoNewerCommandOfAKindThatItSpellsOut`, `TestAnOldBackupsUserGainsNoNewWrite`; the case `guards/restored-user-gains-lists-and-pops`.
