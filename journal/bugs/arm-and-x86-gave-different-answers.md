# Nodes on arm64 and amd64 gave different answers

**Found by** a model-run tester, with one node under an emulator. The last bit of a weighted `ZINTER` differed, and a `GEOSEARCH` with a radius of 0 found nobody on arm64.

**Cause.** On arm64, Go fuses a product with the next sum. The compiler's output showed seven such lines that reach an answer, in `data/collection` and `api/lua`. It also showed them inside `math.Sin`, `Asin`, `Log`, `Exp` and their kin, which positions and scripts used. And a script could print the sign of `0/0`, which the processor chooses.

| Option | Verdict |
|---|---|
| A compiler flag that turns fusing off | `go install` would not have it, and `math.Exp` is assembly |
| The scripts' functions of twice the precision, for positions too | Each sums a long series, for each member of a search. On paper |
| Short series of our own, in which every step is rounded or is a `math.FMA` | Chosen (`data/trig`). Scripts refine those as they did Go's |

**Tests.** `test/rounding` builds for arm64, and names each fused line and each use of an inexact function, outside a list of files that only pace. Both of its tests failed before. `TestEveryProcessorGivesTheSameBits` has one digest on amd64 and on emulated arm64.

**Cost.** A distance can differ from the last release's in its last bits. So can a script's `sinh`, `cosh` and `tanh`. The sine of an angle past 1e15 takes more steps, and is now the C library's to the last digit.
