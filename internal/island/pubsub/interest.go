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

func (in *interest) topics() (all []Topic) {
	for kind, counts := range in.counts {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			all = append(all, Topic{Kind(kind), name})
		}
	}
	return all
}

// A patternIndex has patterns by the text that all their matches start with.
type patternIndex map[string]map[string]bool

func (index patternIndex) set(pattern string, inUse bool) {
	prefix, _ := glob.Split(pattern)
	if index[prefix] == nil {
		index[prefix] = map[string]bool{}
	}
	if index[prefix][pattern] = true; !inUse {
		delete(index[prefix], pattern)
	}
	if len(index[prefix]) == 0 {
		delete(index, prefix)
	}
}

// candidates lists the patterns that may match a channel.
func (index patternIndex) candidates(channel string) (patterns []string) {
	for length := 0; length <= len(channel) && len(index) > 0; length++ {
		if group := index[channel[:length]]; group != nil {
			patterns = slices.AppendSeq(patterns, maps.Keys(group))
		}
	}
	return patterns
}
