// Package stock keeps a stock from going below zero, even across a split.
//
// Each share of a stock has a holder, which is one node. Before a host takes from a share, it has the holder
// note a limit: the most that the host's origin will ever have taken. The holder answers with the limits of all other
// origins, and the host counts those as taken. Of two hosts, the later to ask so allows for all that the earlier can
// take, whether or not that is saved, and whether or not the holder hears of it.
//
// Limits are only in memory. A settlement replaces them: once every known node has answered a roll call, the host
// has all takes of other epochs. A holder that has restarted answers for no older share until it has had one.
// See journal/decisions/stock.md.
package stock

import (
	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A shareID names one share of one stock.
type shareID struct {
	key string
	record.Holder
}

// A limit bounds all that an origin ever takes from a share.
type limit struct {
	origin frontier.Origin
	units  int64
}

func (l limit) append(b []byte) []byte {
	return wire.AppendInt(wire.AppendFixed(b, uint64(l.origin)), l.units)
}

func readLimit(r *wire.Reader) limit { return limit{frontier.Origin(r.Fixed()), r.Int()} }

// An ask replaces those of its epoch that have lower serials.
type ask struct {
	epoch  epoch.Tag
	serial uint64
	share  shareID
	limit
}

func (a ask) encode(kind byte) []byte {
	return a.limit.append(a.share.Append(wire.AppendBytes(wire.AppendUint(a.epoch.Message(kind), a.serial), a.share.key)))
}

func readAsk(r *wire.Reader) ask {
	return ask{epoch.ReadTag(r), r.Uint(), shareID{r.Text(), record.ReadHolder(r)}, readLimit(r)}
}

// A grant answers an ask.
type grant struct {
	ask
	boot   uint64            // the holder's present one
	sure   bool              // it can answer for the share
	needs  frontier.Frontier // has the takes whose limits it no longer knows
	others []limit           // the highest of each other origin
}

func (g grant) encode() []byte {
	b := wire.AppendBool(wire.AppendFixed(g.ask.encode(wire.KindShareGrant), g.boot), g.sure)
	return wire.AppendList(g.needs.Append(b), g.others, limit.append)
}

func readGrant(r *wire.Reader) grant {
	return grant{readAsk(r), r.Fixed(), r.Bool(), frontier.Read(r), wire.ReadList(r, readLimit)}
}

// A settlement goes from a holder to its host, and comes back with its records.
type settlement struct {
	epoch epoch.Tag
	node  string
	boot  uint64
	heard uint64 // how many asks, and changes of its caches, the holder had had
	// records has every take under those asks, but for this epoch's, and every take that an earlier boot granted.
	records frontier.Frontier
	excused []Bystander // the absent bystanders, sorted. They are left out if there are none
}

func (s settlement) encode(kind byte) []byte {
	b := s.records.Append(wire.AppendUint(wire.AppendFixed(wire.AppendBytes(s.epoch.Message(kind), s.node), s.boot), s.heard))
	for _, c := range s.excused {
		b = c.Append(b)
	}
	return b
}

func readSettlement(r *wire.Reader) settlement {
	s := settlement{epoch.ReadTag(r), r.Text(), r.Fixed(), r.Uint(), frontier.Read(r), nil}
	for r.Len() > 0 {
		s.excused = append(s.excused, ReadBystander(r))
	}
	return s
}
