package load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

// Keys numbers a load's keys, class by class, and draws them as clients do.
// It is safe for concurrent use.
type Keys struct {
	classes       []class
	sites, count  int
	writes, reads chooser // of classes
}

type class struct {
	scenario.Class
	first uint32
	ranks chooser         // within the largest slice
	turns []atomic.Uint32 // op del: the writes offered to each key so far
}

// NewKeys divides each class evenly among the sites.
func NewKeys(classes []scenario.Class, sites int) (*Keys, error) {
	k := &Keys{sites: sites}
	var writeShares, readShares []float64
	for _, spec := range classes {
		if spec.Keys < sites || k.count+spec.Keys > math.MaxInt32 {
			return nil, fmt.Errorf("class %s: cannot divide %d keys among %d sites", spec.Prefix, spec.Keys, sites)
		}
		weights := make([]float64, (spec.Keys+sites-1)/sites)
		for rank := range weights {
			weights[rank] = math.Pow(float64(rank+1), -spec.Zipf)
		}
		c := class{Class: spec, first: uint32(k.count), ranks: newChooser(weights)}
		if spec.Op == scenario.OpDel {
			c.turns = make([]atomic.Uint32, spec.Keys)
		}
		k.classes = append(k.classes, c)
		k.count += spec.Keys
		writeShares = append(writeShares, spec.WriteShare)
		readShares = append(readShares, spec.ReadShare)
	}
	k.writes, k.reads = newChooser(writeShares), newChooser(readShares)
	return k, nil
}

// Len is the number of keys.
func (k *Keys) Len() int { return k.count }

// Name is the key that nodes see, such as "team:1042".
func (k *Keys) Name(key uint32) string { return string(k.appendName(nil, key)) }

// Uses tells the checker how each key is used.
func (k *Keys) Uses() []check.Key {
	uses := make([]check.Key, k.count)
	for key := range uses {
		uses[key] = check.Key{Counter: k.classOf(uint32(key)).Op == scenario.OpIncr, Preloaded: true}
	}
	return uses
}

func (k *Keys) classOf(key uint32) *class {
	i := len(k.classes) - 1
	for key < k.classes[i].first {
		i--
	}
	return &k.classes[i]
}

func (k *Keys) appendName(dst []byte, key uint32) []byte {
	c := k.classOf(key)
	dst = append(append(dst, c.Prefix...), ':')
	return strconv.AppendUint(dst, uint64(key-c.first), 10)
}

// appendCommand starts a command of args arguments whose second is a key.
func (k *Keys) appendCommand(dst []byte, args int, name string, key uint32) []byte {
	var scratch [64]byte
	return appendArg(appendArg(appendHeader(dst, '*', args), name), k.appendName(scratch[:0], key))
}

// draw picks a key for a client at a site, by the classes' write or read shares.
func (k *Keys) draw(rng *rand.Rand, shares chooser, site int) uint32 {
	c := &k.classes[shares.draw(rng)]
	if rng.Float64() >= c.Local {
		site = rng.IntN(k.sites)
	}
	from, to := site*c.Keys/k.sites, (site+1)*c.Keys/k.sites
	for {
		if at := from + c.ranks.draw(rng); at < to { // some slices are one key short
			return c.first + uint32(at)
		}
	}
}

// nextWrite is the command that a key's next write uses.
func (k *Keys) nextWrite(key uint32) check.Kind {
	switch c := k.classOf(key); {
	case c.Op == scenario.OpIncr:
		return check.Incr
	case c.Op == scenario.OpCAS:
		return check.SetIf
	case c.Op == scenario.OpDel && c.turns[key-c.first].Add(1)%2 == 1:
		return check.Del
	}
	return check.Set
}

func (k *Keys) valueSize(key uint32, id check.Value) int {
	sizes := k.classOf(key).ValueBytes
	size := sizes[0] + int((uint64(key)*31+uint64(id))*0x9e3779b97f4a7c15>>40)%(sizes[1]-sizes[0]+1)
	return max(size, check.MinValueBytes)
}

// appendValue appends the bytes of a key's write as an argument.
func (k *Keys) appendValue(dst []byte, key uint32, id check.Value) []byte {
	size := k.valueSize(key, id)
	return append(check.AppendValue(appendHeader(dst, '$', size), key, id, size), "\r\n"...)
}

// parseValue names the value in a reply to a read of a key.
func (k *Keys) parseValue(key uint32, r reply) check.Value {
	switch {
	case r.kind == kindNil:
		return check.Absent
	case r.kind != kindBulk:
		return check.Garbled
	case k.classOf(key).Op == scenario.OpIncr:
		return check.ParseCounter(r.text)
	}
	return check.ParseValue(key, r.text)
}

// chooser draws an index by weight in constant time: Walker's alias method.
type chooser []struct {
	keep  float32 // the chance that a draw of this slot stays here
	alias int32
}

func newChooser(weights []float64) chooser {
	var sum float64
	for _, w := range weights {
		sum += w
	}
	c := make(chooser, len(weights))
	fill := make([]float64, len(weights))
	var under, over []int
	for i, w := range weights {
		c[i].keep = 1
		if fill[i] = w * float64(len(weights)) / sum; fill[i] < 1 {
			under = append(under, i)
		} else {
			over = append(over, i)
		}
	}
	for len(under) > 0 && len(over) > 0 {
		small, large := under[len(under)-1], over[len(over)-1]
		under = under[:len(under)-1]
		c[small].keep, c[small].alias = float32(fill[small]), int32(large)
		if fill[large] -= 1 - fill[small]; fill[large] < 1 {
			over, under = over[:len(over)-1], append(under, large)
		}
	}
	return c
}

func (c chooser) draw(rng *rand.Rand) int {
	i := rng.IntN(len(c))
	if rng.Float32() < c[i].keep {
		return i
	}
	return int(c[i].alias)
}

// DrawWrite draws a write as a client at a site would, for a load that is not sent over sockets.
func (k *Keys) DrawWrite(rng *rand.Rand, site int) (kind check.Kind, name, value []byte) {
	key := k.draw(rng, k.writes, site)
	id := check.Value(rng.Uint32())
	return k.nextWrite(key), k.appendName(nil, key), check.AppendValue(nil, key, id, k.valueSize(key, id))
}

// DrawRead is DrawWrite for a read.
func (k *Keys) DrawRead(rng *rand.Rand, site int) (name []byte) {
	return k.appendName(make([]byte, 0, 16), k.draw(rng, k.reads, site))
}
