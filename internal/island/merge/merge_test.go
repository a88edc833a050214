package merge

import (
	"log/slog"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
	"atoll/test/sim/memfs"
)

// outbox records the kinds of message sent.
type outbox []byte

func (o *outbox) Send(_ string, _ link.Class, msg []byte) { *o = append(*o, msg[0]) }
func (o *outbox) Queued(string, link.Class) int           { return 0 }

func (o *outbox) Discard(_ string, _ link.Class, unwanted func([]byte) bool) {
	*o = slices.DeleteFunc(*o, func(kind byte) bool { return unwanted(lane{}.message(kind)) })
}

// relaying returns a Merger that has two of a parcel's five chunks from "up", and is getting the rest.
func relaying(t *testing.T) (*Merger, *outbox, *parcel) {
	r, err := replica.Open(replica.Config{FS: memfs.New(1), Mesh: "m", Node: "n"})
	if err != nil {
		t.Fatal(err)
	}
	out := &outbox{}
	m := New(Config{Links: out, Replica: r, Log: slog.New(slog.DiscardHandler),
		Recent: func() frontier.Frontier { return nil }, InTree: func(string) bool { return true },
		SourceFor: func(func(string) frontier.Frontier) string { return "" }})
	p := &parcel{id: 7, count: 5, Parcel: replica.Parcel{Gives: frontier.Of(frontier.Range{Origin: 1, First: 1, Last: 9})}}
	m.Fetch(0, "up", p.Gives)
	for _, msg := range [][]byte{p.header(lane{}, 0), {wire.KindChunk, 0, 1}, {wire.KindChunk, 0, 2}} {
		deliver(t, m, "up", msg)
	}
	*out = nil
	return m, out, p
}

func deliver(t *testing.T, m *Merger, from string, msg []byte) {
	if err := m.Message(0, from, msg[0], wire.NewReader(msg[1:])); err != nil {
		t.Fatal(err)
	}
	m.Step(0)
}

func TestAParcelResumesOnlyFromANodeThatIsAhead(t *testing.T) {
	for chunks, sends := range map[uint64]string{
		1: string([]byte{wire.KindParcel, wire.KindChunk}),
		2: string([]byte{wire.KindParcelEnd}), // it may be this node's own source
		4: string([]byte{wire.KindParcelEnd}),
	} {
		m, out, p := relaying(t)
		deliver(t, m, "up", want{lacks: p.Gives, partial: []partial{{p.id, chunks}}}.encode(lane{}))
		if string(*out) != sends {
			t.Errorf("a peer with %d chunks was sent kinds %v", chunks, *out)
		}
	}
}

func TestNoChunkWaitsForAPeerThatHasCancelled(t *testing.T) {
	m, out, p := relaying(t)
	deliver(t, m, "down", want{lacks: p.Gives}.encode(lane{}))
	deliver(t, m, "down", want{}.encode(lane{}))
	if string(*out) != string([]byte{wire.KindParcel, wire.KindParcelEnd}) {
		t.Errorf("kinds %v wait", *out)
	}
}

func TestAStalledParcelIsCancelledAndNoLongerExpected(t *testing.T) {
	m, out, _ := relaying(t)
	if m.Step(stallAfter); len(*out) > 0 || len(m.Incoming()) == 0 {
		t.Fatalf("it gave up early: %v", *out)
	}
	m.Step(stallAfter + 1)
	deliver(t, m, "up", lane{}.message(wire.KindParcelEnd))
	if string(*out) != string([]byte{wire.KindWant}) || len(m.Incoming()) > 0 {
		t.Errorf("it sent %v, and expects %v", *out, m.Incoming())
	}
}
