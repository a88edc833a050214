package feed

import (
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// The feed to a neighbour stops for shortestStop. While its link has not carried the feed's rate since, that lasts
// until longestStop, by when a link that is really too thin has been judged so.
const shortestStop, longestStop = 3 * time.Second, 15 * time.Second

// A pause says whether a node has fallen behind the feed, so that its commands need the link. It may pass earlier ones on a full link, so they are numbered.
type pause struct {
	paused bool
	thin   bool // a link on its way is known to be too thin
	serial uint64
}

// stopped reports whether a neighbour is sent no live batches. That lasts only while something says that they do not fit.
// As backlog they might never catch up, however much room the link has: each gap can outlast the recent batches.
func (e *edge) stopped() bool { return e.paused && (e.thin || !e.resumed) }

// reviewStop starts the live batches again, or stops them again.
func (f *Feed) reviewStop(now time.Duration, e *edge) {
	switch since := now - e.stoppedAt; {
	case !e.paused:
	case !e.resumed:
		e.resumed = since >= longestStop || since >= shortestStop && !f.Links.Tight(e.peer)
	case f.Links.Narrow(e.peer):
		f.stop(now, e)
	}
}

// stop drops the batches that wait for a neighbour, since they would hold up the answers to its commands.
func (f *Feed) stop(now time.Duration, e *edge) {
	e.stoppedAt, e.resumed = now, false
	f.Links.Discard(e.peer, link.Feed, isBatch)
}

func (p pause) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendBool(wire.AppendBool(b, p.paused), p.thin), p.serial)
}

// Pause has the parent stop the live batches, or send them again. The node meanwhile asks for
// what it lacks, and that takes only what the link has left.
func (f *Feed) Pause(now time.Duration, paused bool) {
	thin := paused && f.reach.thin
	if paused == f.pause.paused && thin == f.pause.thin {
		return
	}
	if f.pause = (pause{paused, thin, f.pause.serial + 1}); f.parent != "" {
		f.addEdge(now, f.parent)
	}
}

// Paused reports whether the live feed to or from a neighbour is paused.
func (f *Feed) Paused(peer string) bool {
	return f.pause.paused && peer == f.parent || f.InTree(peer) && f.edge(peer).paused
}

// PausedChildren yields those that have fallen behind.
func (f *Feed) PausedChildren(yield func(peer string) bool) {
	for _, e := range f.edges {
		if e.paused && !yield(e.peer) {
			return
		}
	}
}

// readPause takes a neighbour's word.
func (f *Feed) readPause(now time.Duration, e *edge, r *wire.Reader) {
	p := pause{r.Bool(), r.Bool(), r.Uint()}
	if p.serial <= e.serial {
		return
	}
	if p.thin || p.paused && !e.paused {
		f.stop(now, e)
	}
	e.pause = p
}
