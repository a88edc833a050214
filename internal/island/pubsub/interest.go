package pubsub

import (
	"cmp"
	"maps"
	"slices"

	"atoll/internal/data/glob"
	"atoll/internal/data/wire"
)

// A Kind is a way to subscribe. Shard channels differ from channels only in having names of their own, which no pattern matches.
type Kind uint8

// The kinds.
const (
	Channel Kind = iota
	Pattern
	Shard
	Kinds
)

// A Topic is what one subscription names.
type Topic struct {
	Kind Kind
	Name string
}

// Weight is about the memory that a node needs to know of a topic.
func (t Topic) Weight() int { return 4*len(t.Name) + 200 }

func (t Topic) append(b []byte) []byte { return wire.AppendBytes(append(b, byte(t.Kind)), t.Name) }

func readTopic(r *wire.Reader) Topic {
	t := Topic{Kind(r.Byte()), r.Text()}
	if t.Kind >= Kinds {
		r.Fail()
		return Topic{}
	}
	return t
}

func compareTopics(a, b Topic) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name))
}

// An interest counts the subscriptions to each topic, in some part of the island.
type interest struct {
	counts [Kinds]map[string]int
	weight int
}

func (in *interest) count(t Topic) int { return in.counts[t.Kind][t.Name] }

func (in *interest) add(t Topic, change int) {
	if in.counts[t.Kind] == nil {
		in.counts[t.Kind] = map[string]int{}
	}
	counts := in.counts[t.Kind]
	if counts[t.Name] == 0 {
		in.weight += t.Weight()
	}
	if counts[t.Name] += change; counts[t.Name] == 0 {
		delete(counts, t.Name)
		in.weight -= t.Weight()
	}
}

// receivers counts the subscriptions that a message to a channel reaches.
func (in *interest) receivers(to Topic) int {
	n := in.count(to)
	if to.Kind == Channel {
		name := []byte(to.Name)
		for pattern, count := range in.counts[Pattern] {
			if glob.Match(pattern, name) {
				n += count
			}
		}
	}
	return n
}

func (in *interest) topics() (all []Topic) {
	for kind, counts := range in.counts {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			all = append(all, Topic{Kind(kind), name})
		}
	}
	return all
}
