package sim

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// A rowApp is the only writer of some fields of a hash, and sends one command at a time. Other apps only raise their fields of it.
type rowApp struct {
	bench
	node, key string
	own       map[string]int
	prefix    string         // of its fields. It takes new ones after an uncertain write
	seen      map[string]int // the others' fields
	stopped   bool
	served    int
}

func (a *rowApp) beginAnew() { a.own, a.prefix = map[string]int{}, fmt.Sprint("b", a.now, "/") }

func (a *rowApp) next() {
	m, name, turn := a.Machine(a.node), fmt.Sprint(a.prefix, a.rand.IntN(3)), new(bool)
	if a.stopped {
		return
	}
	again := func() {
		if !*turn {
			*turn = true
			a.After(a.upTo(400*ms), a.next)
		}
	}
	write := func(ops []record.Op, saved func(o order.Outcome)) {
		a.After(2*commandLimit, func() { // its node has crashed
			if !*turn {
				a.beginAnew()
				again()
			}
		})
		m.Write(&order.Request{Ops: ops, Session: uint32(len(a.key)), Done: func(o order.Outcome) {
			if *turn {
				return
			} else if o.Fate == order.Uncertain {
				a.beginAnew()
			} else if o.Fate == order.Saved {
				saved(o)
			}
			again()
		}})
	}
	switch what := a.rand.IntN(6); {
	case !m.Running():
		again()
	case what == 0:
		write(commandOps(a.key, "HINCRBY "+name+" 1"), func(order.Outcome) { a.own[name]++ })
	case what == 1:
		write(commandOps(a.key, "HDEL "+name), func(order.Outcome) { delete(a.own, name) })
	case what == 2:
		write(evalOps("redis.call('HINCRBY', KEYS[1], '"+name+"', 1)", 1, a.key), func(order.Outcome) { a.own[name]++ })
	default:
		a.After(commandLimit+100*ms, again)
		m.query(allOf(record.TypeHash, a.key), func(found *collection.Found) {
			if !*turn {
				a.check(found)
				again()
			}
		})
	}
}

func (a *rowApp) check(found *collection.Found) {
	own, others := map[string]int{}, map[string]int{}
	for _, m := range found.Members {
		if n, _ := strconv.Atoi(string(m.Value)); strings.HasPrefix(m.Name, a.prefix) {
			own[m.Name] = n
		} else if m.Name[0] == 'a' {
			others[m.Name] = n
		}
	}
	for name, n := range a.seen {
		if others[name] < n {
			a.t.Errorf("at %v, %s has gone back from %d to %d in %s of %s", a.now, a.node, n, others[name], name, a.key)
		}
	}
	if a.seen, a.served = others, a.served+1; !maps.Equal(own, a.own) {
		a.t.Errorf("at %v, %s gives %v for %s, whose app has saved %v", a.now, a.node, own, a.key, a.own)
		a.beginAnew()
	}
}

func TestNoMemberGoesBackAsAThinLinkComesAndGoes(t *testing.T) {
	onSeeds(t, thinSite, withFarCache(), func(b bench) {
		b.Run(5 * time.Second)
		var apps []*rowApp
		for i := range 12 {
			apps = append(apps, &rowApp{bench: b, node: farNodes[i%3], key: fmt.Sprint("h", i)})
			apps[i].beginAnew()
			apps[i].next()
		}
		stop, over := b.overfill(), false
		var far func()
		far = func() { // a third of the hashes are shared, and some of those busy
			for range 1 + 30*b.rand.IntN(2) {
				b.send("a-1", commandOps(fmt.Sprint("h", b.rand.IntN(1+b.rand.IntN(4))), fmt.Sprint("HINCRBY a", b.rand.IntN(40), " 1"))...)
			}
			if !over {
				b.After(b.upTo(2*time.Second), far)
			}
		}
		far()
		for range 4 {
			b.Run(4*time.Second + b.upTo(8*time.Second))
			b.Do("{do: split, sides: [[a], [b]]}")
			if b.Run(b.upTo(10 * time.Second)); b.rand.IntN(2) == 0 {
				m := b.Machine(pick(b.rand, farNodes...))
				b.Kill(m, true)
				b.Start(m, scenario.DiskKept)
				b.Run(b.upTo(8 * time.Second))
			}
			b.Do("{do: heal}")
		}
		over = true
		stop()
		b.healFarSite()
		b.Run(3 * time.Second)
		served := 0
		for _, a := range apps {
			a.stopped, served = true, served+a.served
		}
		if served < 200 {
			b.t.Errorf("only %d reads were served", served)
		}
	})
}
