package fresh

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/view"
)

// alibiLife is long enough for an advert to reach every member.
const alibiLife = 2 * MaxAge

// An Alibi is a host's word to nodes that have restarted across a real split, and so cannot
// tell what they owed before: none of Records was due here when they were last in the view.
type Alibi struct {
	Boots   []uint64 // of those nodes' present runs
	Records frontier.Frontier
}

func (a Alibi) append(b []byte) []byte {
	return a.Records.Append(wire.AppendList(b, a.Boots, func(boot uint64, b []byte) []byte { return wire.AppendFixed(b, boot) }))
}

func readAlibi(r *wire.Reader) Alibi {
	return Alibi{wire.ReadList(r, (*wire.Reader).Fixed), frontier.Read(r)}
}

// A witness keeps what a node needs to give an Alibi.
type witness struct {
	ordered frontier.Frontier // by the epochs that it has followed, or yet to be by the present one
	left    map[string]departure
	alibi   Alibi
	givenAt time.Duration
}

type departure struct {
	boot uint64
	old  frontier.Frontier // all that can have been saved MaxAge before
}

// witnessView notes the nodes that have left since the last view, and speaks for those that are back.
func (b *Barrier) witnessView(now time.Duration, last, v *view.View) {
	w, old := &b.witness, b.named
	for _, y := range b.young {
		if y.at >= now-MaxAge {
			old = old.Minus(y.records.Minus(b.due))
		}
	}
	for was := range last.NotIn(v) {
		if m := v.Member(was.ID); (m == nil || m.Boot != was.Boot) && b.knownAt >= now-MaxAge {
			w.left[was.ID] = departure{was.Boot, old}
		}
	}
	for id, d := range w.left {
		m := v.Member(id)
		if m == nil {
			continue
		}
		if delete(w.left, id); m.Boot == d.boot || b.opening.Epoch.Host != b.self || !b.absent.split(now, id) {
			continue
		}
		if len(w.current(now).Boots) == 0 {
			w.alibi = Alibi{Records: w.ordered}
		}
		w.alibi, w.givenAt = Alibi{slices.Sorted(slices.Values(append(slices.Clone(w.alibi.Boots), m.Boot))), w.alibi.Records.Minus(d.old)}, now
	}
}

func (w *witness) current(now time.Duration) Alibi {
	if now-w.givenAt > alibiLife {
		return Alibi{}
	}
	return w.alibi
}
