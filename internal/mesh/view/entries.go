package view

import (
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"

	"atoll/internal/data/wire"
)

// All nodes of an island come to have one directory, so a newcomer misses whoever
// its peers miss. Entries only grow, and join in any order. Neighbours trade digests,
// and send the parts that differ: ahead of any advert when a link opens, and later
// whenever a difference lasts. News that makes a node miss more, or less, floods at once.

// An entry is a node's part of the directory, on the wire and on disk.
type entry struct {
	id      string
	tenure  uint64
	folders []folder
	strikes uint64

	// The description is left out for a neighbour that has met the same nodes.
	described bool
	site      string
	near      bool
	ram       uint64
	addresses []netip.AddrPort
}

// listed reports whether the node has an entry. Otherwise only its name has been heard.
func (n *node) listed() bool { return n.site != nil || n.tenure > 0 }

func (n *node) appendEntry(b []byte, described bool) []byte {
	e := entry{id: n.id, tenure: n.tenure, folders: n.folders, strikes: n.strikes}
	if described && n.site != nil {
		e.described, e.site, e.near, e.ram, e.addresses = true, n.site.name, n.site.near, n.ram, n.addresses
	}
	return e.append(b)
}

// These bits say which parts an entry has.
const (
	isDescribed = 1 << iota
	hasStrikes
)

func (e *entry) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendList(appendVersion(b, e.id, e.tenure), e.folders, folder.append), e.described)
	if e.strikes > 0 {
		b[len(b)-1] |= hasStrikes
		b = wire.AppendUint(b, e.strikes)
	}
	if !e.described {
		return b
	}
	b = wire.AppendBool(wire.AppendBytes(b, e.site), e.near)
	return wire.AppendList(wire.AppendUint(b, e.ram), e.addresses, appendAddress)
}

func readEntry(r *wire.Reader) entry {
	e := entry{id: r.Text(), tenure: r.Uint(), folders: wire.ReadList(r, readFolder)}
	has := r.Byte()
	if has&hasStrikes != 0 {
		e.strikes = r.Uint()
	}
	if e.described = has&isDescribed != 0; e.described {
		e.site, e.near, e.ram, e.addresses = r.Text(), r.Bool(), r.Uint(), readAddresses(r)
	}
	if !validID(e.id) || e.tenure >= maxSeq || len(e.site) > maxName {
		r.Fail()
	}
	return e
}

// join takes an entry in, and reports whether the neighbours should hear of it at once.
// What this node has seen of another's site and addresses beats hearsay.
func (m *Mesh) join(n *node, e entry) (urgent bool) {
	if e.described && n != m.self && (n.site == nil || len(n.addresses) == 0 && !n.member) {
		urgent = m.remember(n, e.site, e.ram, e.addresses)
		if e.near {
			m.markNear(n.site)
		}
	}
	for _, f := range e.folders {
		urgent = m.noteFolder(n, f) || urgent
	}
	urgent = m.noteStrikes(n, e.strikes) || urgent
	return m.noteTenure(n, e.tenure) || urgent
}

func (m *Mesh) noteStrikes(n *node, strikes uint64) (news bool) {
	if news = strikes > n.strikes && strikes < maxSeq; news {
		n.strikes = strikes
		m.touch()
	}
	return news
}

// Strikes is a count that only rises; see stock.Bystander.
func (m *Mesh) Strikes(id string) uint64 {
	if n := m.find([]byte(id)); n != nil {
		return n.strikes
	}
	return 0
}

// RaiseStrikes makes a known node's count at least so much, and passes that on.
func (m *Mesh) RaiseStrikes(id string, to uint64) {
	if n := m.find([]byte(id)); n != nil && m.noteStrikes(n, to) {
		m.spreadEntries(nil, []*node{n})
	}
}

func (m *Mesh) hearEntries(from *neighbour, r *wire.Reader) error {
	sameSite := r.Text() == m.own.next.Site
	var news []*node
	for r.Len() > 0 {
		e := readEntry(r)
		if r.Err() != nil {
			break
		}
		n := m.node(e.id)
		if n == nil {
			return errFull
		}
		if e.near = e.near && sameSite; m.join(n, e) {
			news = append(news, n)
		}
	}
	m.spreadEntries(from, news)
	return nil
}

// ExportDirectory gives every entry, for an island that has no link to this one.
func (m *Mesh) ExportDirectory() []byte {
	return m.appendEntries(wire.AppendBytes(nil, m.own.next.Site))
}

// ExportEntries is ExportDirectory for some known nodes.
func (m *Mesh) ExportEntries(ids []string) []byte {
	b := wire.AppendBytes(nil, m.own.next.Site)
	for _, id := range ids {
		if n := m.find([]byte(id)); n != nil {
			b = n.appendEntry(b, true)
		}
	}
	return b
}

// ImportDirectory joins a result of ExportDirectory, and passes its news on.
func (m *Mesh) ImportDirectory(data []byte) error { return m.hearEntries(nil, wire.NewReader(data)) }

// ForgottenIn says of each node in a result of ExportDirectory whether that island has forgotten it.
func ForgottenIn(directory []byte) map[string]bool {
	r, forgotten := wire.NewReader(directory), map[string]bool{}
	for r.Text(); r.Len() > 0 && r.Err() == nil; {
		if e := readEntry(r); r.Err() == nil {
			forgotten[e.id] = e.tenure%2 == 1
		}
	}
	return forgotten
}

func (d *directory) appendEntries(b []byte) []byte {
	for _, n := range d.nodes {
		if n.listed() {
			b = n.appendEntry(b, true)
		}
	}
	return b
}

// spreadEntries passes news on, and has the next view and plan count it.
func (m *Mesh) spreadEntries(from *neighbour, news []*node) {
	if len(news) == 0 {
		return
	}
	m.news.any, m.news.routes = true, true
	msgs := m.packEntries(news, true)
	for _, nb := range m.neighbours {
		if nb.open() && (nb != from || slices.Contains(news, m.self)) {
			for _, msg := range msgs {
				m.send(nb, msg)
			}
		}
	}
}

func (m *Mesh) packEntries(nodes []*node, described bool) (msgs [][]byte) {
	for _, n := range nodes {
		if len(msgs) == 0 || len(msgs[len(msgs)-1]) > maxBatch {
			msgs = append(msgs, wire.AppendBytes([]byte{kindEntries}, m.own.next.Site))
		}
		msgs[len(msgs)-1] = n.appendEntry(msgs[len(msgs)-1], described)
	}
	return msgs
}

// parts is how many pieces of a directory are compared, so one change costs a small share of it.
const parts = 16

// A digest sums up a directory, but for the descriptions.
type digest struct {
	met   uint64 // the IDs that have one
	parts [parts]uint64
}

func (d *directory) digest() digest {
	if d.summed == nil {
		d.summed = &digest{}
		var b []byte
		for _, n := range d.nodes {
			if !n.listed() {
				continue
			}
			if n.site != nil {
				d.summed.met += n.hash
			}
			b = wire.AppendBool(n.appendEntry(b[:0], false), n.site != nil)
			d.summed.parts[n.hash%parts] += xxhash.Sum64(b)
		}
	}
	return *d.summed
}

// Met is equal on two nodes only if they know of the same nodes, forgotten or not.
func (m *Mesh) Met() uint64 { return m.digest().met }

// Fingerprint is equal on two nodes only if they know the same of every node and folder.
func (m *Mesh) Fingerprint() (sum uint64) {
	for _, part := range m.digest().parts {
		sum += part
	}
	return sum
}

// An exchange is how far one link has come in comparing directories.
type exchange struct {
	told, theirs digest
	sent         uint64 // a hash of the last entries
}

func (m *Mesh) sendDigest(to *neighbour) {
	to.exchange.told = m.digest()
	msg := wire.AppendFixed([]byte{kindDigest}, to.exchange.told.met)
	for _, part := range to.exchange.told.parts {
		msg = wire.AppendFixed(msg, part)
	}
	m.send(to, msg)
}

func readDigest(r *wire.Reader) digest {
	d := digest{met: r.Fixed()}
	for i := range d.parts {
		d.parts[i] = r.Fixed()
	}
	return d
}

// sendEntries sends what a neighbour may lack, and cannot learn from the members' adverts.
func (m *Mesh) sendEntries(to *neighbour) {
	own := m.digest()
	if own == to.exchange.theirs {
		return
	}
	var nodes []*node
	for _, n := range m.nodes {
		advertised := n.member && n.tenure == 0 && n.strikes == 0 && len(n.folders) == 1 && n.folders[0] == m.adverts[n.slot].folder
		if part := n.hash % parts; n.listed() && !advertised && own.parts[part] != to.exchange.theirs.parts[part] {
			nodes = append(nodes, n)
		}
	}
	msgs := m.packEntries(nodes, own.met != to.exchange.theirs.met)
	if sum := xxhash.Sum64(slices.Concat(msgs...)); sum != to.exchange.sent {
		to.exchange.sent = sum
		for _, msg := range msgs {
			m.send(to, msg)
		}
	}
}

// compareDirectories sends entries only once this node's own have stood still, since most differences pass by themselves.
func (m *Mesh) compareDirectories(with *neighbour) {
	switch {
	case !with.open():
	case with.exchange.told != m.digest():
		m.sendDigest(with)
	default:
		m.sendEntries(with)
	}
}
