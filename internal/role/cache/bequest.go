package cache

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A Bequest is what an earlier run of the node may have shown, and its disk may lack.
// It is a floor for the node's own apps. Other nodes' apps have their own nodes' floors.
type Bequest struct {
	Records frontier.Frontier
	Time    int64 // all of them are from before this, on the mesh clock
}

// Append appends the encoding of b.
func (b Bequest) Append(to []byte) []byte { return wire.AppendInt(b.Records.Append(to), b.Time) }

// ReadBequest is the reverse of Append.
func ReadBequest(r *wire.Reader) Bequest { return Bequest{frontier.Read(r), r.Int()} }

// Inherit adds to what the node must hold before it answers its apps.
func (f *Front) Inherit(now time.Duration, b Bequest) {
	if f.Replica.Held().Covers(b.Records) && f.Direct() || len(b.Records) == 0 {
		return
	}
	f.inherited = Bequest{f.inherited.Records.Union(b.Records), max(f.inherited.Time, b.Time)}
	f.endDirect(now)
}

// Inherited is what the node is still bound by.
func (f *Front) Inherited() Bequest { return f.inherited }

// Disclaim gives up the inherited records that no longer exist.
func (f *Front) Disclaim(existing frontier.Frontier) {
	f.inherited.Records = f.inherited.Records.Intersect(existing)
}

// Shown is what the node's next run must inherit, beyond its own copy.
func (f *Front) Shown() frontier.Frontier {
	if f.Direct() {
		return nil
	}
	if g := &f.gifts; len(g.given.Intersect(f.Barrier.Reach())) > 0 { // so it may show more of them
		g.given = nil
	}
	return f.seen.Load().Minus(f.gifts.given).Union(f.inherited.Records).Minus(f.Replica.Held())
}
