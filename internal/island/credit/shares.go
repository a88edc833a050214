package credit

import (
	"slices"
	"time"
)

// leastRate lets a keeper find out that a queue has gone.
const leastRate = 1 << 10

// senders has the recent rates of the keepers whose requests pass through a node.
type senders []sender

type sender struct {
	keeper         uint64
	bytes, bulk    int // in this tick
	rate, bulkRate float64
}

func (ss *senders) note(keeper uint64, bytes, bulk int) {
	i := slices.IndexFunc(*ss, func(s sender) bool { return s.keeper == keeper })
	if i < 0 {
		i, *ss = len(*ss), append(*ss, sender{keeper: keeper})
	}
	s := &(*ss)[i]
	s.bytes, s.bulk = s.bytes+bytes, s.bulk+bulk
}

func (ss *senders) step(elapsed time.Duration) {
	for i := range *ss {
		s := &(*ss)[i]
		s.rate += (float64(s.bytes)/elapsed.Seconds() - s.rate) / 4
		s.bulkRate += (float64(s.bulk)/elapsed.Seconds() - s.bulkRate) / 4
		s.bytes, s.bulk = 0, 0
	}
	*ss = slices.DeleteFunc(*ss, func(s sender) bool { return s.rate < 1 })
}

// divide shares out the room on the way up, and what ordinary writes leave of the room in the feed.
func (ss senders) divide(up, feed float64, last grant) grant {
	if min(up, feed) == unlimited {
		return grant{up, feed}
	}
	var all, bulk []float64
	for _, s := range ss {
		all, bulk, feed = append(all, s.rate), append(bulk, s.bulkRate), feed-(s.rate-s.bulkRate)
	}
	return grant{FairShare(all, up, last.all), FairShare(bulk, feed, last.bulk)}
}

// FairShare is the rate for each at which all together fill the room. What the lighter ones leave goes to the others.
// One that sends about as much as the last share, or as the heaviest, may want any amount.
func FairShare(rates []float64, room, last float64) float64 {
	slices.Sort(rates)
	for len(rates) > 1 && rates[0] < min(min(last, rates[len(rates)-1])*2/3, room/float64(len(rates))) {
		room, rates = room-rates[0], rates[1:]
	}
	return max(room/float64(max(len(rates), 1)), leastRate)
}
