package reclaim

import (
	"math"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

const (
	// One request looks at so many markers, and has up to so many bytes of keys.
	requestGap, requestMarkers, requestBytes = 5 * time.Millisecond, record.MaxOps, record.MaxRequestBytes / 16
	// The keys freed in a second follow the need, within these bounds. A round ends only once the feed has reached
	// every keeper, so one that takes queueLimit longer than the quickest shows that freeing has filled a link.
	leastRate, mostRate, queueLimit = 2000, 200_000, 200 * time.Millisecond
)

// A pass goes through the markers once for each floor, and frees those that it can.
type pass struct {
	under  *record.Floor
	row    int
	keys   [][]byte
	open   bool // a request
	sendAt time.Duration
	wanted bool // ever; a host that has few markers does not look
	// met says that this pass has met a marker that needs more rounds, and needed that it or the last whole one has.
	met, needed bool

	rate     float64
	waited   time.Duration // for the rate, since the last round
	roundAt  time.Duration // when that ended
	quickest time.Duration // of the rounds
}

func (p *pass) dueAt(s *store.Store) time.Duration {
	if p.open || !p.wanted || p.row == 0 && len(p.keys) == 0 && p.under == s.Floor() {
		return math.MaxInt64
	}
	return p.sendAt
}

// restart has the markers looked at anew, after any pass that is under way.
func (p *pass) restart() { p.under, p.wanted = nil, true }

// next gives the ops of a request, if one is due. It is then open.
func (p *pass) next(now time.Duration, s *store.Store, holders *record.Holders) (ops []record.Op) {
	if now < p.dueAt(s) {
		return nil
	}
	if len(p.keys) == 0 {
		if p.row == 0 {
			p.under, p.met = s.Floor(), false
		}
		var waiting bool
		p.keys, p.row, waiting = s.Freeable(p.row, requestMarkers, holders)
		p.met = p.met || waiting
		p.needed = p.met || p.needed && p.row > 0
	}
	for size := 0; len(p.keys) > 0 && size < requestBytes; p.keys = p.keys[1:] {
		ops, size = append(ops, record.Op{Kind: record.Free, Key: p.keys[0]}), size+len(p.keys[0])
	}
	wait := time.Duration(float64(len(ops)) / max(leastRate, p.rate) * float64(time.Second))
	p.sendAt, p.waited, p.open = now+max(requestGap, wait), p.waited+wait, len(ops) > 0
	return ops
}

// roundTook sets the rate, so that freeing is spread over the time between two rounds.
func (p *pass) roundTook(now, took time.Duration) {
	if p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
	switch p.rate = max(p.rate, leastRate); {
	case took > p.quickest+queueLimit:
		p.rate /= 2
	case p.waited > (now-p.roundAt)/2:
		p.rate = min(p.rate*5/4, mostRate)
	default:
		p.rate = p.rate * 7 / 8
	}
	p.waited, p.roundAt = 0, now
}
