package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

// useToken is ATOLL.SESSION on a node.
func (a *app) useToken(node string) {
	m := a.Machine(node)
	a.token = a.token.UsedAt(uint32(record.WriterOf(node)), 0, m.Node.MeshTime(m.Clock()))
}

func TestAnUncertainTextDoesNotReplaceTheAppsNextIncrement(t *testing.T) {
	t.Parallel()
	for name, goOn := range map[string]func(b bench, a *app){
		"on another connection": func(b bench, _ *app) { b.plainApp().mustSave("b-4", addOne) },
		"with a token taken afterwards": func(b bench, a *app) {
			a.token.ID = session.NewID(b.rand.Uint64())
			a.useToken("b-4")
			a.useToken("b-3")
			a.mustSave("b-3", addOne)
		},
		"and a new host": func(b bench, a *app) {
			a.mustSave("b-4", addOne)
			b.Do("{do: kill, node: b-0}")
			b.Run(15 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				b.set("a-2", "n", "40")
				b.Run(30 * time.Second)
				a := b.plainApp()
				first := a.write("b-4", setOp("n", "closed"))
				b.Run(6 * time.Millisecond) // it is crossing the radio
				b.Do("{do: split, sides: [[b], [rest]]}")
				b.expectUncertain(first)
				b.Run(30 * time.Second)
				goOn(b, a)
				b.save("b-2", addOne)
				b.Mend()
				b.awaitValues("n", "42", "closed", "42")
				b.save("a-1", addOne)
				b.awaitValues("n", "43", "closed", "42")
			})
		})
	}
}

func TestAnUnansweredSetDoesNotReplaceTheIncrementAfterAMove(t *testing.T) {
	t.Parallel()
	once := record.Once(nil, []byte("x"), []record.Op{addOne})
	for name, c := range map[string]struct {
		left    []record.Op
		another bool // app sends those
		next    []record.Op
		want    []string
	}{
		"a number":           {left: []record.Op{setOp("n", "100")}, want: []string{"101", "41"}},
		"text":               {left: []record.Op{setOp("n", "closed")}, want: []string{"41", "closed", "41"}},
		"a delete":           {left: []record.Op{{Kind: record.Del, Key: []byte("n")}}, want: []string{"1", "41"}},
		"nothing":            {left: []record.Op{addOne}, want: []string{"42"}},
		"another app's":      {left: []record.Op{setOp("n", "100")}, another: true, want: []string{"100", "41"}},
		"another app's text": {left: []record.Op{setOp("n", "closed")}, another: true, want: []string{"closed", "41"}},
		"a resent increment": {left: append([]record.Op{setOp("n", "100")}, once...), next: once, want: []string{"101", "41"}},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				b.set("a-2", "n", "40")
				a, sender := b.roamingApp(), b.roamingApp()
				a.useToken("a-1")
				b.Run(time.Second)
				b.Do("{do: split, sides: [[b], [rest]]}")
				b.Run(30 * time.Second)
				if !c.another {
					sender = a
				}
				b.answerTo(sender.writeAndLeave("a-1", c.left...))
				a.useToken("b-4")
				b.Run(time.Minute)
				a.useToken("b-3")
				if c.next == nil {
					c.next = []record.Op{addOne}
				}
				a.mustSave("b-3", c.next...)
				b.Mend()
				b.Run(5 * time.Second)
				b.awaitValues("n", c.want...)
			})
		})
	}
}

// The split comes with the move, so the app's last node still seems to be in the island.
func TestASetThatASplitCutsOffDoesNotReplaceTheIncrementAfterAMove(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.set("a-2", "n", "40")
		a := b.roamingApp()
		a.useToken("a-1")
		b.Run(30 * time.Second)
		b.Do("{do: split, sides: [[b], [rest]]}")
		b.answerTo(a.writeAndLeave("a-1", setOp("n", "100")))
		a.useToken("b-4")
		b.awaitEpochOf("b-0", "b-4")
		a.mustSave("b-4", addOne)
		b.Run(time.Minute)
		b.save("b-2", addOne)
		b.Mend()
		b.awaitValues("n", "102", "42")
	})
}

func TestACounterShedsItsClaimsThoughANodeIsOff(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Do("{do: kill, node: b-4}")
		b.Run(30 * time.Second)
		size := func() int { return b.Machine("a-0").Node.Store().State([]byte("n")).Size() }
		b.save("a-1", addOne)
		plain, a := size(), b.roamingApp()
		for _, node := range []string{"a-1", "b-2", "b-3", "a-2"} {
			a.useToken(node)
			a.mustSave(node, addOne)
		}
		moved := size()
		b.Run(15 * time.Second)
		if a.mustSave("a-2", addOne); moved <= plain || size() != plain {
			b.t.Errorf("the counter took %d bytes, then %d, and now %d", plain, moved, size())
		}
		b.Mend()
	})
}
