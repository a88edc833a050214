package view

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"time"

	"atoll/internal/data/timers"
	"atoll/internal/data/wire"
)

// Standing says how far a node has caught up with its mesh.
type Standing uint8

// The standings, lowest first.
const (
	Empty  Standing = iota // has never heard from a host
	Member                 // has, but has no whole copy
	Owing                  // has a whole copy, but as host would have to wait for records that it is slow to get
	Joined                 // has caught up in some boot
	Lapsed                 // has caught up in this boot, but is not known to be keeping up
	Ready                  // is keeping up
)

const (
	// MaxNotice is the most bytes in a Notice.
	MaxNotice = 1 << 20

	maxName      = 255
	maxAddresses = 256
	maxSeq       = 1 << 62
	costUnit     = time.Millisecond
	maxCost      = time.Minute
	silenceUnit  = 10 * time.Millisecond
	maxSilence   = 255 * silenceUnit
)

// A Link is one end's account of a live link. It is an edge of the graph only
// if the other end names the same session.
type Link struct {
	Peer    string
	Session uint32        // the low bits of the link's session
	Cost    time.Duration // the round trip, quantised
	Failing bool          // it keeps breaking, or loses most packets; see flaps.go
	thin    thinPath
}

// An Advert is what a node says about itself. It is immutable.
type Advert struct {
	ID, Site  string
	RAM       uint64
	Boot, Seq uint64
	Standing  Standing
	DiskOK    bool
	Cache     bool   // it does not follow the feed, or is about to stop
	Leaf      bool   // it is a cache through which no path leads; see leaves.go
	Notice    []byte // the election's, and opaque here
	Account   []byte // the read barrier's, and opaque here
	Addresses []netip.AddrPort
	Links     []Link // sorted by Peer
	Room      Room

	Health Health
	Pinned bool // as a cache, so it takes no place among its site's keepers
	Bid    Bid

	folder      folder
	age         Age           // when this run started
	searching   bool          // see search.go
	slowJoin    time.Duration // see View
	failures    byte          // counts the links that it has lost and not closed on purpose
	silence     time.Duration // since any of those last worked, up to maxSilence
	longestTrip timers.Trip   // see trip.go
	verdict     verdict       // on the last host that it has given up

	// PartsFrom is the node to which it has given up a flapping path, or empty; see parting.go.
	PartsFrom string

	DeadPaths []string // the sites in view to which one of its paths has stopped working; see spares.go

	ClockError int64         // seconds that its wall clock is ahead of the mesh clock; 0 if about right
	HistoryAge time.Duration // for which it wants losers kept; 0 for ever
	Unjoined   bool          // a merge has left some of its streams' readers waiting

	// Slots are this process's numbers for nodes, so graph walks need no map.
	slot     int32
	peers    []int32 // the slot of each of Links
	data     []byte  // the encoding
	linkData []byte  // the part of it that has Links, if it was decoded
}

// Outranks reports whether a ranks above b: by RAM, then by ID as text.
func Outranks(a, b *Advert) bool { return compareRanks(a.RAM, a.ID, b.RAM, b.ID) < 0 }

// compareRanks sorts the best rank first.
func compareRanks(ramA uint64, idA string, ramB uint64, idB string) int {
	if ramA != ramB {
		return cmp.Compare(ramB, ramA)
	}
	return strings.Compare(idB, idA)
}

// replacedBy reports whether a version of a node's advert is later than a.
func (a *Advert) replacedBy(seq, boot uint64) bool {
	return seq > a.Seq || seq == a.Seq && boot > a.Boot
}

// edge returns the worse of both accounts of a's i'th link, if its other end, b, confirms it.
func (a *Advert) edge(i int, b *Advert) (l Link, ok bool) {
	if b == nil {
		return Link{}, false
	}
	back := slices.Index(b.peers, a.slot)
	if back < 0 || b.Links[back].Session != a.Links[i].Session {
		return Link{}, false
	}
	l = a.Links[i]
	l.Cost, l.Failing = max(l.Cost, b.Links[back].Cost), l.Failing || b.Links[back].Failing
	theirs := b.Links[back].thin
	l.thin = thinPath{cost: max(l.thin.cost, theirs.cost), inUse: l.thin.inUse || theirs.inUse, spare: l.thin.spare || theirs.spare, old: l.thin.old || theirs.old}
	return l, true
}

// sameRoutes reports whether b gives the same trees as a.
func (a *Advert) sameRoutes(b *Advert) bool {
	return a.Site == b.Site && a.RAM == b.RAM && a.Standing == b.Standing && a.DiskOK == b.DiskOK && a.Cache == b.Cache &&
		a.Slow() == b.Slow() && a.Room.Outgrown == b.Room.Outgrown && a.Leaf == b.Leaf && (a.sharesLinks(b) || slices.Equal(a.Links, b.Links))
}

// sharesLinks is a quick test that holds for most pairs of a node's adverts with the same links.
func (a *Advert) sharesLinks(b *Advert) bool {
	return len(a.Links) == len(b.Links) && (len(a.Links) == 0 || &a.Links[0] == &b.Links[0])
}

// urgentAfter reports whether a, following old, announces something or has lost a link.
// The end of a search does not: it would overtake the island that the search has found.
func (a *Advert) urgentAfter(old *Advert) bool {
	if old.Leaf {
		return !a.Leaf || a.folder != old.folder
	}
	if a.Standing != old.Standing && !a.Cache || a.DiskOK != old.DiskOK || a.Cache != old.Cache || a.searching && !old.searching ||
		a.Health != old.Health || a.Bid != old.Bid || a.folder != old.folder || a.slowJoin > old.slowJoin || a.longestTrip > old.longestTrip || a.PartsFrom != old.PartsFrom ||
		a.verdict != old.verdict && a.verdict.id != "" || !bytes.Equal(a.Notice, old.Notice) {
		return true
	}
	return slices.ContainsFunc(old.peers, func(slot int32) bool { return !slices.Contains(a.peers, slot) })
}

// encode starts with the ID and version, so that a duplicate is dropped unparsed.
func (a *Advert) encode() []byte {
	b := wire.AppendBytes(nil, a.ID)
	b = wire.AppendUint(b, a.Seq)
	b = wire.AppendFixed(b, a.Boot)
	b = wire.AppendBytes(b, a.Site)
	b = wire.AppendUint(b, a.RAM)
	b = append(b, byte(a.Standing))
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, a.DiskOK), a.Cache), a.Leaf)
	b = append(wire.AppendBool(b, a.searching), a.failures, byte(a.silence/silenceUnit), byte(a.slowJoin/time.Second), byte((a.longestTrip+tripUnit-1)/tripUnit))
	b = wire.AppendBytes(b, a.PartsFrom)
	b = wire.AppendBool(append(b, byte(a.Health), byte(a.Bid)), a.Pinned)
	b = a.folder.append(wire.AppendInt(wire.AppendInt(b, a.ClockError), a.HistoryAge.Milliseconds()))
	b = wire.AppendBytes(wire.AppendBytes(a.age.append(b), a.Notice), a.Account)
	b = wire.AppendList(a.Room.append(b), a.Addresses, appendAddress)
	b = wire.AppendList(b, a.DeadPaths, func(site string, b []byte) []byte { return wire.AppendBytes(b, site) })
	if b = wire.AppendList(b, a.Links, appendLink); a.Unjoined || a.verdict.id != "" { // these are rare, so other adverts are spared the bytes
		b = a.verdict.append(wire.AppendBool(b, a.Unjoined))
	}
	return b
}

func readVersion(r *wire.Reader) (id []byte, seq, boot uint64) {
	return r.Bytes(), r.Uint(), r.Fixed()
}

// decodeAdvert keeps data. If the links are those of held, which may be nil, it shares them and their slots.
func decodeAdvert(data []byte, held *Advert) (*Advert, error) {
	r := wire.NewReader(data)
	id, seq, boot := readVersion(r)
	a := &Advert{ID: string(id), Seq: seq, Boot: boot, data: data}
	a.Site, a.RAM, a.Standing, a.DiskOK, a.Cache = r.Text(), r.Uint(), Standing(r.Byte()), r.Bool(), r.Bool()
	a.Leaf, a.searching, a.failures = r.Bool(), r.Bool(), r.Byte()
	a.silence, a.slowJoin = time.Duration(r.Byte())*silenceUnit, time.Duration(r.Byte())*time.Second
	a.longestTrip, a.PartsFrom = timers.Trip(r.Byte())*tripUnit, r.Text()
	a.Health, a.Bid, a.Pinned = Health(r.Byte()), Bid(r.Byte()), r.Bool()
	a.ClockError, a.HistoryAge, a.folder = r.Int(), time.Duration(r.Int())*time.Millisecond, readFolder(r)
	a.age = readAge(r)
	if notice := r.Bytes(); len(notice) > 0 {
		a.Notice = notice
	}
	if account := r.Bytes(); len(account) > 0 {
		a.Account = account
	}
	a.Room, a.Addresses = readRoom(r), readAddresses(r)
	a.DeadPaths = wire.ReadList(r, (*wire.Reader).Text)
	if rest := data[len(data)-r.Len():]; held != nil && held.linkData != nil && bytes.HasPrefix(rest, held.linkData) {
		a.Links, a.peers, a.linkData = held.Links, held.peers, r.Take(len(held.linkData))
	} else {
		a.Links = wire.ReadList(r, readLink)
		a.linkData = rest[:len(rest)-r.Len()]
	}
	if a.Unjoined = r.Len() > 0 && r.Bool(); r.Len() > 0 {
		a.verdict = readVerdict(r)
	}
	r.Rest() // the fields of later releases, which travel on in data
	if !a.valid() {
		r.Fail()
	}
	return a, r.Done()
}

func (a *Advert) valid() bool {
	last := ""
	for _, l := range a.Links {
		if l.Peer <= last || l.Peer == a.ID || !validID(l.Peer) {
			return false
		}
		last = l.Peer
	}
	return validID(a.ID) && len(a.Site) <= maxName && a.Seq < maxSeq && a.Standing <= Ready && a.Health <= Slow|Lagging|Hung|Unsaved && a.Bid <= Incumbent|Adrift|Rooted|Delayed|Solo &&
		len(a.Notice) <= MaxNotice
}

func validID(id string) bool { return id != "" && len(id) <= maxName }

func appendLink(l Link, b []byte) []byte {
	b = wire.AppendBytes(b, l.Peer)
	b = wire.AppendUint(b, uint64(l.Session))
	b = wire.AppendBool(wire.AppendUint(b, uint64(l.Cost/costUnit)), l.Failing)
	thin := l.thin != thinPath{}
	if b = wire.AppendBool(b, thin); thin {
		b = wire.AppendBool(wire.AppendBool(wire.AppendUint(b, uint64(l.thin.cost/costUnit)), l.thin.inUse), l.thin.spare)
		b = wire.AppendBool(b, l.thin.old)
	}
	return b
}

func readLink(r *wire.Reader) Link {
	l := Link{Peer: r.Text(), Session: uint32(r.Uint()), Cost: readCost(r), Failing: r.Bool()}
	if r.Bool() {
		l.thin = thinPath{readCost(r), r.Bool(), r.Bool(), r.Bool()}
	}
	return l
}

func readCost(r *wire.Reader) time.Duration {
	cost := r.Uint()
	if cost > uint64(maxCost/costUnit) {
		r.Fail()
	}
	return time.Duration(cost) * costUnit
}

func appendAddress(addr netip.AddrPort, b []byte) []byte {
	data, _ := addr.MarshalBinary() // never fails
	return wire.AppendBytes(b, data)
}

func readAddresses(r *wire.Reader) []netip.AddrPort {
	n := r.Count()
	if n > maxAddresses {
		r.Fail()
		return nil
	}
	addrs := make([]netip.AddrPort, n)
	for i := range addrs {
		if addrs[i].UnmarshalBinary(r.Bytes()) != nil || !addrs[i].IsValid() {
			r.Fail()
		}
	}
	return addrs
}
