# A node, not the page, follows a merge

## The problem

A tester who watched merges on the dashboard saw progress go backwards or vanish, and never learned when a merge had ended. The page had a row for each transfer.
A row began at zero for each parcel, and went when its keeper was between two. Its table was clipped on a phone, and nothing on the first page pointed to conflicts.

## Options

| Option | Verdict |
|---|---|
| The page remembers what it has seen | Not built. Most people open the page after the merge, and it would then know nothing |
| Every node surveys the keepers during a merge | Not built. That is 400 surveys a second while the links are fullest |
| Start and end from adverts; the steps between from the survey that a status starts anyway | Chosen. It adds no message, and one number to a survey's answer |

A keeper's account already says what it lacked when its merge began, until it has all of that. Each node reads those accounts after each proof.
Keepers are weighed by their backlogs, and the node never gives a lower figure than it has given.

The page counts conflicts by listing them, so a user learns only of keys that they may see. A count in the store would have needed a read of the history for each key.

## What it does badly

A transfer and its join count half each, since no node knows beforehand which will be slower. With 1.2 MB over 1 Mbit/s the page showed 6, 10, 15, 20, 24, 29, 34, 38, 43 and 47%, and then the end.
