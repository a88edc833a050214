# A third audit

An independent check of solo nodes, short paths, spare keepers and the other changes of the round. Its first finding is [a put that ran twice](../bugs/solo-put-was-spent-twice.md).
