package refusal

import (
	"strings"
	"testing"

	"atoll/internal/data/wire"
)

func TestOnlyTheCodeCrossesALinkAndEachHasItsOwnWords(t *testing.T) {
	seen := map[string]bool{"": true}
	for code := Other + 1; code < codes; code++ {
		sent := Of(code).Append(nil)
		if got := Read(wire.NewReader(sent)); got != Of(code) || len(sent) != 2 || seen[got.String()] {
			t.Errorf("code %d takes %d bytes, and comes as %q", code, len(sent), got)
		}
		seen[code.String()] = true
	}
}

func TestCodesKeepTheirNumbers(t *testing.T) {
	for code, number := range map[Code]uint8{Other: 1, Oversized: 3, Overran: 9, OnStock: 10, StoreFull: 12, HeldUp: 19, AnswerTooLarge: 28, BelowFloor: 34} {
		if uint8(code) != number {
			t.Errorf("%q has moved from %d to %d, so other releases would misread it", code, number, uint8(code))
		}
	}
}

func TestOnlyAWriteThatWasAloneGetsAFinalError(t *testing.T) {
	for code, want := range map[Code]string{Overran: "ERR ", OnStock: "WRONGTYPE ", NoHost: "TRYAGAIN ", codes + 1: "TRYAGAIN "} {
		if alone, shared := Of(code).OfWrite(true), Of(code).OfWrite(false); !strings.HasPrefix(alone, want) || !strings.HasPrefix(shared, "TRYAGAIN ") {
			t.Errorf("it gets %q alone, and %q beside others", alone, shared)
		}
	}
}
