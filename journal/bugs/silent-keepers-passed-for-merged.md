# Silent keepers passed for merged

After a short break in a merge, the status said 69 to 77% with a third of the chunks or fewer. A keeper tells of a small backlog only after 5 s, and the percentage waited for 2. It took two keepers of three for finished, and it never falls.

Until all can have spoken, each keeper that has had a backlog now counts by its own report. `TestAMergesPercentageFollowsItsTransfer` failed before.
