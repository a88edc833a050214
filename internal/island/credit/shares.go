package credit

import (
	"slices"
	"time"
)

// leastRate lets a keeper find out that a queue has gone.
const leastRate = 256

// senders has the recent rates of the keepers whose requests pass through a node.
type senders []sender

// A Sending is some of a keeper's requests.
type Sending struct {
	Keeper      uint64
	Nodes       int // that write through it
	Bytes, Bulk int // in all, and as bulk work
}

type sender struct {
	Sending        // in this tick
	rate, bulkRate float64
}

func (ss *senders) note(more Sending) {
	i := slices.IndexFunc(*ss, func(s sender) bool { return s.Keeper == more.Keeper })
	if i < 0 {
		i, *ss = len(*ss), append(*ss, sender{})
	}
	s := &(*ss)[i]
	s.Sending = Sending{more.Keeper, max(more.Nodes, 1), s.Bytes + more.Bytes, s.Bulk + more.Bulk}
}

func (ss *senders) step(elapsed time.Duration) {
	for i := range *ss {
		s := &(*ss)[i]
		s.rate += (float64(s.Bytes)/elapsed.Seconds() - s.rate) / 4
		s.bulkRate += (float64(s.Bulk)/elapsed.Seconds() - s.bulkRate) / 4
		s.Bytes, s.Bulk = 0, 0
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
		feed -= s.rate - s.bulkRate
		for range s.Nodes {
			all, bulk = append(all, s.rate/float64(s.Nodes)), append(bulk, s.bulkRate/float64(s.Nodes))
		}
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
