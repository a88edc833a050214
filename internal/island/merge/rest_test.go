package merge

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A convoy is a keeper that lacks records, another behind it, and two that have them.
type convoy struct {
	star
	t       *testing.T
	keepers map[string]*keeper
	now     time.Duration
	seq     uint64
	random  *rand.ChaCha8
	crossed map[string]int // chunks, by their taker
}

const convoyKeys = 20_000

func newConvoy(t *testing.T, inMemory int) *convoy {
	c := &convoy{star: star{map[string]*Merger{}, map[[2]string][][]byte{}}, t: t, keepers: map[string]*keeper{}, random: new(rand.ChaCha8), crossed: map[string]int{}}
	for i, id := range []string{"first", "second", "taker", "behind"} {
		c.keepers[id] = newKeeper(t)
		c.keepers[id].SpoolPast(inMemory)
		m := c.add(t, id, "")
		m.Replica, m.Rand = c.keepers[id].Replica, rand.New(rand.NewPCG(1, uint64(i)))
	}
	c.write(1, "first", "second")
	return c
}

// write sets each so-manieth key, or deletes it, on some keepers.
func (c *convoy) write(every int, ids ...string) {
	builder := record.NewBuilder(frontier.Dot{Origin: 1, Seq: c.seq + 1})
	for i := 0; i < convoyKeys; i += every {
		op := record.Op{Key: fmt.Append(nil, "key:", i), Value: make([]byte, 200)}
		if c.random.Read(op.Value); every > 1 && op.Value[0] < 64 {
			op.Kind, op.Value = record.Del, nil
		}
		c.seq++
		state, hidden, _ := c.keepers[ids[0]].Store().State(op.Key).Apply(op, record.Write{Dot: builder.Next(), Stamp: int64(c.seq)})
		builder.Add(op.Key, state, hidden)
	}
	batch := builder.Finish()
	for _, id := range ids {
		c.keepers[id].Add(c.now, batch, true)
		c.keepers[id].work(c.now)
	}
}

func (c *convoy) step(by time.Duration) {
	c.now += by
	for id, m := range c.nodes {
		m.Step(c.now)
		c.keepers[id].work(c.now)
	}
}

// pull moves one message from a source, and has its taker ask for what it is offered.
func (c *convoy) pull(source, taker string) {
	offers := c.keepers[source].Held().Union(c.nodes[source].Incoming())
	if lacks := offers.Minus(c.keepers[taker].Accepted()).Minus(c.nodes[taker].Incoming()); len(lacks) > 0 {
		c.nodes[taker].Fetch(c.now, source, lacks)
	}
	if queue := c.queues[[2]string{source, taker}]; len(queue) > 0 && queue[0][0] == wire.KindChunk {
		c.crossed[taker]++
	}
	c.move(c.t, c.now, taker, source, 100)
	c.move(c.t, c.now, source, taker, 1)
}

// spell links the taker to a source for so many chunks, and then to nothing for an hour. It reports whether all has come.
func (c *convoy) spell(source string, chunks int) (done bool) {
	end := c.crossed["taker"] + chunks
	for range 1000 {
		if c.crossed["taker"] < end {
			c.pull(source, "taker")
		}
		c.pull("taker", "behind")
		c.step(time.Millisecond)
	}
	c.cut(c.now, source, "taker")
	for range 3600 {
		c.pull("taker", "behind")
		c.step(time.Second)
	}
	want := c.keepers[source]
	for _, id := range []string{"taker", "behind"} {
		got := c.keepers[id]
		if done = got.Held().Covers(want.Held()); !done && got.Store().Stats().Keys > 0 {
			c.t.Fatalf("the %s shows part of a parcel", id)
		} else if done && got.Store().Stats().Fingerprint != want.Store().Stats().Fingerprint {
			c.t.Fatalf("the %s has another copy than its source", id)
		}
	}
	return done
}

func TestACutParcelGoesOnAfterAnyOutageThroughAnyKeeper(t *testing.T) {
	const whole, spell = 85, 25 // chunks
	for _, inMemory := range []int{0, 8} {
		c := newConvoy(t, inMemory)
		for spells := 1; !c.spell([]string{"first", "second"}[spells%2], spell); spells++ {
			if c.write(37+spells, "first", "second"); spells == 6 {
				t.Fatalf("six spells of %d chunks have not brought %d", spell, whole)
			}
		}
		if t.Log(c.crossed); max(c.crossed["taker"], c.crossed["behind"]) > whole*3/2 {
			t.Errorf("a parcel of %d chunks took %v", whole, c.crossed)
		}
	}
}

// Its first chunks may show records that the second keeper lacks, and no parcel from there could name those.
func TestAKeeperWithFewerRecordsDoesNotFinishAnothersParcel(t *testing.T) {
	c := newConvoy(t, 0)
	c.write(3, "first")
	if c.spell("first", 40) || !c.spell("second", 1000) {
		t.Error("the first spell was to be too short, and the second long enough")
	}
}
