package cache

import (
	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// A result ends a job. A read that was served has the fate Saved.
type result struct {
	order.Outcome
	readings  readings            // of each key, if Saved and not bare
	histories []store.Info        // without their values and versions
	found     []*collection.Found // for each of the job's queries
	page      *Page
	under     *record.Floor // for the states' versions. It does not travel
	// newest says that the source had all that this node has shown, so no reading can be older. Nor does this travel.
	newest bool
	early  bool // see finishListing
	shared bool // with the keepers below; see noteSaved

	// A bare result leaves out states that are too large to send. That of a read has values instead.
	bare   bool
	values []store.Info

	// dated says that the read is of a copy that held just this, which may be less than its node holds now.
	dated bool
	held  frontier.Frontier

	spared frontier.Frontier // on a link: the job's
	answer []byte            // likewise
	rows   []byte            // on a link, in the place of a result; see row_log.go
}

// fits reports whether a saved result has the parts that j asked for.
func (r *result) fits(j *job) bool {
	keys := r.readings.count
	if r.bare {
		keys = len(r.values)
	}
	return (keys == len(j.keys) || r.bare && j.ops != nil) && (r.page == nil) == (j.query == nil) && len(r.Results) == len(j.ops) && len(r.found) == len(j.queries) &&
		(!j.conflicts || !r.bare && len(r.histories) == len(j.keys))
}

// complete gives each key what its query has found.
func (r *result) complete(infos []store.Info) []store.Info {
	for i, found := range r.found {
		infos[i].Found = found
	}
	return infos
}

func refusedAs(code refusal.Code) result { return refusedFor(refusal.Of(code)) }

func refusedFor(reason refusal.Refusal) result {
	return result{Outcome: order.Outcome{Fate: order.Refused, Reason: reason}}
}

// readings lie end to end, each after its length. A result only borrows them, until its job ends.
type readings struct {
	count int
	bytes []byte
}

func (rs *readings) add(r record.Reading) {
	rs.count, rs.bytes = rs.count+1, wire.AppendBytes(rs.bytes, []byte(r))
}

func (rs readings) all(yield func(int, record.Reading) bool) {
	r := wire.NewReader(rs.bytes)
	for i := 0; i < rs.count && yield(i, r.Bytes()); i++ {
	}
}

// any decodes the states, until one matches.
func (rs readings) any(match func(i int, s record.State) bool) bool {
	for i, r := range rs.all {
		if match(i, r.State()) {
			return true
		}
	}
	return false
}

func (rs readings) append(b []byte) []byte { return wire.AppendBytes(b, rs.bytes) }

func readReadings(r *wire.Reader) readings {
	rs := readings{bytes: r.Bytes()}
	list := wire.NewReader(rs.bytes)
	for ; list.Len() > 0; rs.count++ {
		if len(list.Bytes()) == 0 {
			r.Fail()
		}
	}
	return rs
}
