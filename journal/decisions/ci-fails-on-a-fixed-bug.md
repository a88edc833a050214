# CI fails on a fixed bug

## The problem

CI ran 34 of 665 cases: those that were expected to fail, and either verdict passed. So a fix that undid another landed unseen. The simulator's `expectFailure` also passed both ways.
The README's `go test ./...` had not ended after 10 minutes on four cores, even with `-short`. Packages that start meshes take turns there, and four of them alone took 547 s.

## Options

| Option | Result |
|---|---|
| All cases in CI | 641 took 18 minutes with 16 at a time, beside other work. With the Go tests that is far over 25 |
| The cases of four promises, in place of the open ones | 84 cases. Chosen |
| `-short` skips meshes | The race pass uses `-short`, and would have lost them. It needed a build tag to tell the two apart |
| `test/quick` leaves out the packages whose tests import a mesh | No list to keep, and no package says "ok" without having run. Chosen, with eleven long sweeps skipped under `-short` |

An open case that holds is now named, but fails nothing, since some are races. A simulator's test that expects a failure fails if no seed shows it.
That found one at once: a merge over a thin lossy link no longer missed its 30 s on any of eight seeds, though one took 18 s. It is now an ordinary test.

The cases' folders are by promise. Fourteen had been named for the round of testing that filled them. They were sorted by words in the files' names, so a few may fit another folder better.

## What failed

The first CI line put `--only fixed` between the binary and the patterns, which `argparse` rejects. A full run of the cases showed that before CI did.
