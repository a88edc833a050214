package drill

import (
	"io"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/load/loadtest"
)

func TestAKeeperThatDropsItsCopyInTheReadingIsDatedByTheOthers(t *testing.T) {
	t.Parallel()
	const began = time.Nanosecond
	for name, c := range map[string]struct {
		oddBefore, oddAfter int // the node whose fingerprint differs, if any
		inTime              bool
	}{
		"all agree":          {-1, -1, true},
		"it had other data":  {2, -1, false},
		"another was behind": {1, -1, false},
		"another moves on":   {-1, 1, false},
	} {
		b := newFakeBench(t, "")
		play := func(firstCache, odd int) {
			b.SetHook(func(node int, args []string, apply func() string) string {
				switch {
				case node >= firstCache && args[0] == "ATOLL.STATUS":
					return strings.Replace(apply(), loadtest.Bulk("keeper"), loadtest.Bulk("cache"), 1)
				case node == odd && args[0] == "INFO":
					return loadtest.Bulk("atoll_fingerprint:odd\r\n")
				}
				return apply()
			})
		}
		d := newDrill(b.sc, b.Nodes(), io.Discard)
		d.zero = time.Now()
		if err := d.makeKeys(); err != nil {
			t.Fatal(err)
		}
		play(3, c.oddBefore)
		before := d.standings(t.Context(), d.allNodes())
		play(2, c.oddAfter)
		for _, dump := range d.read(t.Context(), [][]int{d.allNodes()}, before, began).dumps[2:] {
			if (dump.At == began) != c.inTime {
				t.Errorf("%s: node %d is dated %v", name, dump.Node, dump.At)
			}
		}
	}
}
