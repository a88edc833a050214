package view

// A Bid is what a node says of itself as a host for an island that has, or may have, a thin link. See core/bid.go.
type Bid uint8

// The flags of a bid.
const (
	Incumbent Bid = 1 << iota // it is a busy host, which a better node must not replace yet
	Adrift                    // it is on the wide side, but as host would first have to fetch much
	Rooted                    // its own site makes most of the writes
	Delayed                   // its thin links may only be behind other traffic's queue
	Solo                      // alone, it goes on as an island of one
)

// Solo reports whether the node goes on alone.
func (a *Advert) Solo() bool { return a.Bid&Solo != 0 }

// AnnounceBid is Announce for the advert's Bid.
func (m *Mesh) AnnounceBid(bid Bid) {
	if bid != m.own.next.Bid {
		m.own.next.Bid = bid
		m.own.changedUrgently()
	}
}
