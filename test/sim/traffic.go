package sim

import "atoll/internal/data/wire"

// crossings counts the bytes of the messages that cross between sites, without headers, resends or repairs.
type crossings map[crossing]int

type crossing struct {
	from, to int // sites
	kind     string
}

// noteMessage follows each message that a node has been given.
func (m *Machine) noteMessage(peer string, msg []byte) {
	if len(msg) > 0 && msg[0] == wire.KindJobs {
		m.askedAt = m.w.now
	}
	if w := m.w; w.traffic != nil && len(msg) > 0 {
		if from := w.siteOf[peer]; from != m.spec.Site {
			w.traffic[crossing{from, m.spec.Site, kindOf(msg)}] += len(msg)
		}
	}
}

// countTraffic starts the count anew.
func (w *World) countTraffic() {
	w.traffic, w.siteOf = crossings{}, map[string]int{}
	for _, m := range w.machines {
		w.siteOf[m.ID] = m.spec.Site
	}
	w.network.model.ResetUsage()
}

var trafficKinds = []string{"adverts", "proofs", "elections", "writes", "frontiers", "merges", "other"}

func kindOf(msg []byte) string {
	kind := msg[0]
	if kind == wire.KindUp && len(msg) > 2 {
		kind = msg[2]
	}
	switch kind {
	case wire.KindAsk, wire.KindEarlyAsk, wire.KindWish, wire.KindProof:
		return "proofs"
	case wire.KindReport, wire.KindEnlist, wire.KindDecline, wire.KindBaton:
		return "elections"
	case wire.KindRequests, wire.KindDown, wire.KindBatch, wire.KindPackedBatch, wire.KindLateBatch, wire.KindResent:
		return "writes"
	case wire.KindSubscribe, wire.KindUnsubscribe, wire.KindOffer, wire.KindResend:
		return "frontiers"
	case wire.KindWant, wire.KindParcel, wire.KindChunk, wire.KindParcelEnd, wire.KindCredit,
		wire.KindWhichKeys, wire.KindKeys, wire.KindWhatStates, wire.KindStates:
		return "merges"
	}
	if kind < wire.FirstKind {
		return "adverts"
	}
	return "other"
}
