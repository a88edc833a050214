package sim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// A countedKey gets increments of different powers of four, so its total shows how often each one counts.
type countedKey struct {
	name     string
	attempts [][]*sent // by power
	mayLose  bool      // other apps set it
}

const mostPowers = 24

func (k *countedKey) increment(power int) record.Op {
	if power == len(k.attempts) {
		k.attempts = append(k.attempts, nil)
	}
	return record.Op{Kind: record.Incr, Key: []byte(k.name), Delta: 1 << (2 * power)}
}

func (k *countedKey) judge(b bench) {
	values := b.values(b.Machine("a-0"), k.name)
	total, err := strconv.ParseInt(values[0], 10, 64)
	for power, attempts := range k.attempts {
		saved := false
		for _, s := range attempts {
			last := len(s.Results) - 1
			saved = saved || s.Fate == order.Saved && s.Results[last].Status == record.Result{}.Status && (last == 0 || s.Results[0].Verdict() == record.Ran)
		}
		if count := total >> (2 * power) & 3; count > 1 || saved && !k.mayLose && (count == 0 || err != nil) {
			b.t.Errorf("%s has increment %d %d times (saved: %v, attempts: %d): %x of %v", k.name, power, count, saved, len(attempts), total, values)
			return
		}
	}
}

// shake splits, heals, kills or starts at random, often before the last change has settled.
func (b bench) shake() {
	m := pick(b.rand, b.machines...)
	switch b.rand.IntN(8) {
	case 0:
		b.Kill(m, b.oneIn(2))
	case 1:
		if host := b.anyRunning().Node.Status().Host; host != "" {
			b.Kill(b.Machine(host), b.oneIn(2))
		}
	case 2:
		b.Do("{do: heal}")
	default:
		b.Do("{do: split, sides: [" + pick(b.rand, "[a], [b], [c]", "[a], [b], [c]", "[a], [b, c]", "[a, b], [c]", "[a, c], [b]", "[a-0, b-1, c-2], [rest]") + "]}")
	}
	for _, m := range b.machines {
		if m.Node == nil && b.oneIn(2) {
			b.Start(m, scenario.DiskKept)
		}
	}
}

func (b bench) anyRunning() *Machine {
	for {
		if m := pick(b.rand, b.machines...); m.Running() {
			return m
		}
	}
}

// Resent IDs must count once, and no app's unanswered SET may replace its later increments.
func TestIncrementsCountOnceThroughRandomSplitsAndCrashes(t *testing.T) {
	o := idle()
	o.FreesEagerly = true
	onSeeds(t, threeSites, o, func(b bench) {
		resent := []*countedKey{{name: "set"}, {name: "missing"}, {name: "timed"}, {name: "reset", mayLose: true}, {name: "deleted", mayLose: true}}
		b.set("a-2", "set", "0")
		b.set("a-2", "timed", "0")
		b.Run(time.Second)
		var own []*countedKey
		var apps []*app
		for range 14 {
			b.shake()
			k, a := &countedKey{name: fmt.Sprint("own-", len(own))}, b.roamingApp()
			own, apps = append(own, k), append(apps, a)
			for turn := range 4 {
				b.Run(b.upTo(pick(b.rand, 200*ms, time.Second, 3*time.Second)))
				for _, k := range resent {
					power := min(max(0, len(k.attempts)-b.rand.IntN(4)), mostPowers)
					ops := record.Once(nil, fmt.Append(nil, k.name, power), []record.Op{k.increment(power)})
					k.attempts[power] = append(k.attempts[power], b.send(b.anyRunning().ID, ops...))
				}
				node := b.anyRunning().ID
				if turn == 0 {
					a.useToken(node)
					a.writeAndLeave(node, pick(b.rand, setOp(k.name, "0"), setOp(k.name, "text"), record.Op{Kind: record.Del, Key: []byte(k.name)}))
				} else if i := b.rand.IntN(len(own)); len(own[i].attempts) < 6 {
					power := len(own[i].attempts)
					op := own[i].increment(power)
					apps[i].useToken(node)
					own[i].attempts[power] = []*sent{apps[i].write(node, op)}
				}
				if b.oneIn(6) {
					b.send(b.anyRunning().ID, setOp("reset", "0"))
					b.send(b.anyRunning().ID, record.Op{Kind: record.Del, Key: []byte("deleted")})
					b.send(b.anyRunning().ID, pick(b.rand, expireIn("timed", time.Hour), record.Op{Kind: record.Expire, Key: []byte("timed")}))
				}
			}
		}
		b.Mend()
		b.Run(15 * time.Second)
		for _, k := range append(resent, own...) {
			k.judge(b)
		}
	})
}
