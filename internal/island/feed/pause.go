package feed

import (
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// A pause says whether a node wants no live batches. It may pass earlier ones on a full link, so they are numbered.
type pause struct {
	paused bool
	serial uint64
}

func (p pause) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendBool(b, p.paused), p.serial)
}

// Pause has the parent send no live batches, or send them again. The node meanwhile asks for
// what it lacks, and that takes only what the link has left.
func (f *Feed) Pause(now time.Duration, paused bool) {
	if paused == f.pause.paused {
		return
	}
	if f.pause = (pause{paused, f.pause.serial + 1}); f.parent != "" {
		f.addEdge(now, f.parent)
	}
}

// Paused reports whether the live feed to or from a neighbour is paused.
func (f *Feed) Paused(peer string) bool {
	return f.pause.paused && peer == f.parent || f.InTree(peer) && f.edge(peer).paused
}

// readPause takes a neighbour's word. The batches that wait for it would hold up the answers to its commands.
func (f *Feed) readPause(e *edge, r *wire.Reader) {
	p := pause{r.Bool(), r.Uint()}
	if p.serial <= e.serial {
		return
	}
	if e.pause = p; p.paused {
		f.Links.Discard(e.peer, link.Feed, isBatch)
	}
}
