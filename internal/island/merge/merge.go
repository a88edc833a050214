// Package merge moves backlog between neighbours as parcels: the present state
// of every key that the receiver lacks, however often each was written.
//
// A parcel skips overwritten records, so it counts only once it is whole. To
// keep a chain of sites from waiting for each other in turn, a node serves the
// chunks of a parcel while it is still getting them. A parcel has a name, so a
// transfer that was cut resumes from any neighbour that has it. Any other that
// has its records builds the rest.
package merge

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
)

const (
	// How long a parcel that nobody is using stays on the shelf: briefly once its
	// transfers have finished, and longer if one may resume.
	keepFinished = 3 * time.Second
	keepCut      = time.Minute
	maxIdle      = 6
)

// Links is the part of the transport that merges use.
type Links interface {
	Send(peer string, class link.Class, msg []byte)
	Queued(peer string, class link.Class) int
	Discard(peer string, class link.Class, unwanted func(msg []byte) bool)
}

// Config is fixed for the life of a Merger.
type Config struct {
	Links   Links
	Replica *replica.Replica
	Rand    *rand.Rand
	Log     *slog.Logger
	// Recent is what this node can resend as batches.
	Recent func() frontier.Frontier
	// BesideTree reports whether the link to a peer is like the tree's link to that peer's site.
	BesideTree func(peer string) bool
	// InTree reports whether a peer is this node's parent or child.
	InTree func(peer string) bool
	// SourceFor names the peer to which another's want must be passed on, if any.
	SourceFor func(sought func(peer string) frontier.Frontier) string
}

// A Merger fetches and serves one node's parcels.
type Merger struct {
	Config
	// Room is the memory for a parcel that the node only passes on. 0 means any.
	Room int64
	// Unhurried says that nobody waits for the parcels that this node asks for, here or behind it.
	Unhurried bool

	shelf    []*parcel
	fetches  []*fetch  // at most one in each lane
	uploads  []*upload // likewise
	building bool
}

// A lane carries one transfer at a time from or to a peer. Only a relay opens more than one.
type lane struct {
	peer   string
	number uint64
}

// message starts a message about the lane's transfer.
func (l lane) message(kind byte) []byte { return wire.AppendUint([]byte{kind}, l.number) }

// A parcel is whole once it has count chunks.
type parcel struct {
	replica.Parcel
	id    uint64
	count int
	bytes int64 // as built, so without those that were lent
	// spent is how many of its first chunks are not kept. It is then of use only to the transfers under way.
	spent int
	continuing
	// unapplied says that it came from a peer and the replica has not taken it yet.
	unapplied bool
	applyBy   time.Duration
	keepUntil time.Duration
	weighing  *weighing
	spooling
}

func (p *parcel) whole() bool { return len(p.Chunks) == p.count }

func (p *parcel) keep(until time.Duration) { p.keepUntil = max(p.keepUntil, until) }

// New returns a Merger with an empty shelf.
func New(cfg Config) *Merger { return &Merger{Config: cfg} }

// Message handles a message of this package.
func (m *Merger) Message(now time.Duration, peer string, kind byte, r *wire.Reader) error {
	l := lane{peer, r.Uint()}
	if kind == wire.KindWant {
		return m.onWant(now, l, r)
	}
	if kind == wire.KindCredit {
		return m.onCredit(l, r)
	}
	f := m.fetchIn(l)
	if f == nil {
		return nil
	}
	switch f.heardAt = now; kind {
	case wire.KindParcel:
		return m.onParcel(now, f, r)
	case wire.KindChunk:
		f.onChunk(r.Rest())
	case wire.KindParcelEnd:
		m.endFetch(now, f)
	}
	return r.Done()
}

// LinkDown suspends the transfers to and from a peer.
func (m *Merger) LinkDown(now time.Duration, peer string) {
	for _, f := range m.fetches {
		if f.peer == peer && !f.ended {
			m.endFetch(now, f)
		}
	}
	for _, u := range slices.Clone(m.uploads) {
		if u.peer == peer {
			m.cutUpload(now, u.lane)
		}
	}
}

// Step applies whole parcels, sends chunks and clears the shelf.
func (m *Merger) Step(now time.Duration) {
	if len(m.shelf)+len(m.fetches)+len(m.uploads) == 0 {
		return
	}
	for _, p := range m.shelf {
		m.spool(p)
		m.apply(now, p)
	}
	m.fetches = slices.DeleteFunc(m.fetches, func(f *fetch) bool { return f.ended && now >= f.retryAt })
	slices.SortStableFunc(m.uploads, func(a, b *upload) int { return cmp.Compare(a.sentAt, b.sentAt) }) // the lanes of a link take turns
	m.uploads = slices.DeleteFunc(m.uploads, func(u *upload) bool { return m.serve(now, u) })
	for _, f := range m.fetches {
		m.review(now, f)
		switch {
		case f.window == 0 || f.parcel == nil || f.ended || f.parcel.whole(): // the replica may have taken a whole one
		case f.own:
			m.makeRoom(f)
		default:
			m.slide(f)
		}
	}
	idle := slices.DeleteFunc(slices.Clone(m.shelf), m.inUse)
	for _, p := range idle {
		if m.awaited(now, p) {
			p.keep(now + keepFinished)
		} else if m.canGoOn(p) {
			p.keep(now + keepCut)
		}
	}
	slices.SortStableFunc(idle, func(a, b *parcel) int { return cmp.Compare(b.keepUntil, a.keepUntil) })
	kept := m.keptIdle(idle)
	m.shelf = slices.DeleteFunc(m.shelf, func(p *parcel) bool {
		i := slices.Index(idle, p)
		return i >= kept || i >= 0 && (now >= p.keepUntil || p.spent > p.lent)
	})
}

// Idle reports whether no transfer is under way.
func (m *Merger) Idle() bool {
	return len(m.fetches)+len(m.uploads) == 0 && !slices.ContainsFunc(m.shelf, m.inUse)
}

func (m *Merger) inUse(p *parcel) bool {
	return m.arriving(p) || p.whole() && p.unapplied || m.uploading(p)
}

// awaited reports whether a peer is likely to ask for p next. It takes one parcel at a time, and three islands make two.
func (m *Merger) awaited(now time.Duration, p *parcel) bool {
	return m.Replica.FillsGaps() && p.whole() &&
		slices.ContainsFunc(m.uploads, func(u *upload) bool { return now-u.askedAt < keepCut && !u.has.Covers(p.Gives) })
}

func (m *Merger) uploading(p *parcel) bool {
	return slices.ContainsFunc(m.uploads, func(u *upload) bool { return u.parcel == p })
}

// shelved finds a parcel with all its chunks so far. A relay may also have windows of it, for takers at different places.
func (m *Merger) shelved(id uint64) *parcel {
	for _, p := range m.shelf {
		if p.id == id && p.spent == 0 {
			return p
		}
	}
	return nil
}
