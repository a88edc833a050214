package credit

import (
	"slices"
	"time"
)

// leastRate lets a keeper find out that a queue has gone.
const leastRate = 1 << 10

// senders has the recent rates of the keepers whose requests pass through a node.
type senders []sender

// A Sending is some of a keeper's requests.
type Sending struct {
	Keeper             uint64
	Nodes              int // that write through it
	Bytes, Bulk, Large int // in all, as bulk work, and in requests over BulkBytes
}

type sender struct {
	Sending          // in this tick
	all, bulk, large float64
}

func (ss *senders) note(more Sending) {
	i := slices.IndexFunc(*ss, func(s sender) bool { return s.Keeper == more.Keeper })
	if i < 0 {
		i, *ss = len(*ss), append(*ss, sender{})
	}
	s := &(*ss)[i]
	s.Sending = Sending{more.Keeper, max(more.Nodes, 1), s.Bytes + more.Bytes, s.Bulk + more.Bulk, s.Large + more.Large}
}

func (ss *senders) step(elapsed time.Duration) {
	follow := func(rate float64, bytes int) float64 { return rate + (float64(bytes)/elapsed.Seconds()-rate)/4 }
	for i, s := range *ss {
		(*ss)[i] = sender{Sending{Keeper: s.Keeper, Nodes: s.Nodes}, follow(s.all, s.Bytes), follow(s.bulk, s.Bulk), follow(s.large, s.Large)}
	}
	*ss = slices.DeleteFunc(*ss, func(s sender) bool { return s.all < 1 })
}

func (ss senders) sendLarge() bool {
	return slices.ContainsFunc(ss, func(s sender) bool { return s.large > OrdinaryRate/2 })
}

func (ss senders) ordinary() (rate float64) {
	for _, s := range ss {
		rate += s.all - s.bulk
	}
	return rate
}

// divide shares out each kind of room, less what the more urgent writes take of it.
func (ss senders) divide(room, last grant) grant {
	share := func(room, last float64, of func(sender) float64) float64 {
		if room == unlimited {
			return room
		}
		var rates []float64
		for _, s := range ss {
			rates, room = append(rates, of(s)), room-(s.all-of(s))
		}
		return FairShare(rates, room, last)
	}
	return grant{ss.byNode(room.all, last.all), share(room.bulk, last.bulk, func(s sender) float64 { return s.bulk }),
		share(room.large, last.large, func(s sender) float64 { return s.large }), room.pacing, room.ordinary}
}

// byNode is each writing node's share of a room.
func (ss senders) byNode(room, last float64) float64 {
	if room == unlimited {
		return room
	}
	var rates []float64
	for _, s := range ss {
		rates = append(rates, slices.Repeat([]float64{s.all / float64(s.Nodes)}, s.Nodes)...)
	}
	return max(evenShare(rates, room, last), 1)
}

// FairShare is the rate for each at which all together fill the room. What the lighter ones leave goes to the others.
// One that sends about as much as the last share, or as the heaviest, may want any amount.
func FairShare(rates []float64, room, last float64) float64 {
	return max(evenShare(rates, room, last), leastRate)
}

func evenShare(rates []float64, room, last float64) float64 {
	slices.Sort(rates)
	for len(rates) > 1 && rates[0] < min(min(last, rates[len(rates)-1])*2/3, room/float64(len(rates))) {
		room, rates = room-rates[0], rates[1:]
	}
	return room / float64(max(len(rates), 1))
}
