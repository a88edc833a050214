# A transaction that read two keys was refused while only its host was still merging

**Found by** `TestATransactionReadsBothSidesTransfersWhileAMergeRuns`, once a change of timing had the app's keeper finish its parcel before the host.

**Cause.** While a host takes in a parcel, it reads keys together only if they have all that the parcel can do to them. It counted the records that it had fetched for the request, which are those that both it and the keeper lack. A keeper that has them names none, though it sends its own state of each key.

**Fix.** The records that the keeper holds count too. Its request already named them.
