package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
)

// bringPhotos has the cache a-7 write 2 MB in site a and go over to site b, across a link that then changes.
// It returns 30 s after the move.
func (b bench) bringPhotos(link string) (ops []record.Op) {
	for i := range 70 {
		ops = append(ops, plainSet(fmt.Sprint("photo", i), strings.Repeat("v", 30000)))
	}
	b.carryOver(func() {
		for part := range slices.Chunk(ops, 10) {
			b.tryAll("a-7", part...)
		}
		b.Do("{do: link, name: ab, " + link + "}")
	})
	b.Run(mergeLimit - 10*time.Second)
	return ops
}

func TestACacheBringsMegabytesOverALongLink(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		for _, op := range b.bringPhotos("rtt: 300ms") {
			for _, id := range []string{"b-0", "a-7"} {
				if got := b.values(b.Machine(id), string(op.Key)); !slices.Equal(got, []string{string(op.Value)}) {
					b.t.Fatalf("%s gives %.10q for %s", id, got, op.Key)
				}
			}
		}
		b.Mend()
		b.Run(30 * time.Second)
	})
}

func TestACacheRefusesWhatItsLinkIsTooThinToBring(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		ops, keeper, mover := b.bringPhotos("mbit: 0.4"), b.Machine("b-0"), b.Machine("a-7")
		late := slices.DeleteFunc(slices.Clone(ops), func(op record.Op) bool { return b.values(keeper, string(op.Key))[0] != "-" })
		if len(late) < len(ops)/4 {
			b.t.Fatalf("only %d keys have yet to cross", len(late))
		}
		for _, op := range late {
			b.readNow(mover, string(op.Key), func(value string) {
				if kept := b.values(keeper, string(op.Key)); value != kept[0] {
					b.t.Errorf("for %s the cache gives %.10q, and its keeper %.10q", op.Key, value, kept)
				}
			})
		}
		b.Run(2 * time.Second)
		b.wantOn([]string{"a-7"}, "other", "1")
		b.Run(2 * time.Minute)
		for _, op := range late {
			b.wantOn([]string{"b-0", "a-7"}, string(op.Key), string(op.Value))
		}
		b.Do("{do: link, name: ab, mbit: 30}")
		b.Mend()
		b.Run(30 * time.Second)
	})
}
