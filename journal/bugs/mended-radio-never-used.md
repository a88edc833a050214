# A mended radio was never used again beside a thin tunnel

**Found by** a model-run tester of paths (`test/cases/short-outage/mended-radio-never-used-again`). It came from [leaving thin paths](thin-path-never-left.md).

**How it showed.** The feed stayed on a tunnel of 1 Mbit/s, and a site served nothing, beside an idle radio of 40.

**Cause.** The tree guesses which links share a thin path. The guess took in every faster link, and nothing ever tested it.

**Fix.** A clearly faster link is another path. For one of like round trip the guess ends after 20 s, and a route with no way round then tries it (`view/thin.go`).

**Test.** `TestAMendedRadioIsUsedBesideAThinTunnel`, with both kinds of tunnel.

**Cost.** Behind one thin radio, the route moves every 20 s until each of its links has been found thin.
