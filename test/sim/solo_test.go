package sim

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

const yardAndTruck = `
name: truck
seed: 1
duration: 1s
sites:
  - {name: yard, nodes: 3, ram_gib: [32, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: truck, nodes: 1, ram_gib: [8], solo: true, lan: {rtt: 1ms, mbit: 100}}
links:
  - {name: radio, between: [yard, truck], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 8}
`

// In these the truck is an ordinary keeper, the host, and the standby of the only other node.
var soloMeshes = map[string]string{
	"keeper":  yardAndTruck,
	"host":    strings.Replace(yardAndTruck, "[8]", "[64]", 1),
	"standby": strings.Replace(yardAndTruck, "nodes: 3, ram_gib: [32, 16, 4]", "nodes: 1, ram_gib: [32], solo: true", 1),
}

func onSoloMeshes(t *testing.T, o Options, script func(b bench, truck *Machine)) {
	for name, mesh := range soloMeshes {
		t.Run(name, func(t *testing.T) { onSeeds(t, mesh, o, func(b bench) { script(b, b.Machine("truck-0")) }) })
	}
}

func (b bench) driveOff() { b.Do("{do: split, sides: [[truck], [rest]]}") }

func (b bench) expectUnshared(m *Machine, want uint64) {
	if got := m.Node.Status().Unshared; got != want {
		b.t.Fatalf("%s counts %d writes that only it has, want %d", m.ID, got, want)
	}
}

func TestATruckWorksAloneThroughPowerCutsAndThenMerges(t *testing.T) {
	onSoloMeshes(t, idle(), func(b bench, truck *Machine) {
		b.set("yard-0", "both", "before")
		b.Run(time.Second)
		b.driveOff()
		left := b.now
		if b.set(truck.ID, "both", "truck"); b.now-left > 4*time.Second {
			b.t.Errorf("its first write took %v", b.now-left)
		}
		for i := range uint64(3) {
			b.set(truck.ID, "report:"+strconv.FormatUint(i, 10), "v")
			b.Kill(truck, true)
			b.Start(truck, scenario.DiskKept)
			if !b.RunUntil(4*time.Second, truck.Fresh) || !slices.Equal(b.values(truck, "both"), []string{"truck"}) {
				b.t.Fatalf("after a power cut it gives %q:%s", b.values(truck, "both"), b.Describe())
			}
			b.expectUnshared(truck, i+2)
		}
		b.set("yard-0", "both", "yard")
		b.Do("{do: heal}")
		b.awaitValues("both", "yard", "truck")
		b.awaitValues("report:2", "v")
		b.Run(2 * time.Second)
		b.expectUnshared(truck, 0)
	})
}

func TestATruckMakesNoHostInAShortBreak(t *testing.T) {
	onSoloMeshes(t, idle(), func(b bench, truck *Machine) {
		for _, length := range []time.Duration{600 * ms, 1200 * ms, 1900 * ms} {
			b.driveOff()
			b.After(length, func() { b.Do("{do: heal}") })
			if b.RunUntil(8*time.Second, func() bool { return truck.Node.Status().Standby == truck.ID && truck.Node.Status().Host == truck.ID }) {
				b.t.Fatalf("it went on alone in a break of %v", length)
			}
		}
	})
}

func TestATruckNeverServesFromALostDisk(t *testing.T) {
	for _, disk := range []scenario.Disk{scenario.DiskEmpty, scenario.DiskOld} {
		t.Run(string(disk), func(t *testing.T) {
			onSeeds(t, yardAndTruck, idle(), func(b bench) {
				truck := b.Machine("truck-0")
				b.showBirths(truck)
				truck.oldDisk = truck.Disk.Clone()
				b.set(truck.ID, "k", "v")
				b.Kill(truck, true)
				b.driveOff()
				b.Start(truck, disk)
				if b.RunUntil(10*time.Second, truck.Fresh) || b.try(truck.ID, record.Op{Key: []byte("k"), Value: []byte("w")}).Fate == order.Saved {
					b.t.Fatalf("it serves from a disk that is %s", disk)
				}
				b.Do("{do: heal}")
				b.awaitValues("k", "v")
				b.Run(3 * time.Second)
				b.driveOff()
				b.set(truck.ID, "k", "caught up")
				b.Mend()
			})
		})
	}
}

// losesTheLogOfATrip has the truck come back without a write that only it had.
func (b bench) losesTheLogOfATrip() (truck *Machine) {
	truck = b.Machine("truck-0")
	b.driveOff()
	b.set(truck.ID, "k", "lost")
	b.Run(3 * time.Second)
	b.Kill(truck, true)
	logs := truck.files("log")
	b.LoseFile(truck, logs[len(logs)-1])
	b.Start(truck, scenario.DiskKept)
	b.Do("{do: heal}")
	b.Run(15 * time.Second)
	return truck
}

func TestATruckCountsNoWritesThatItsDiskHasLost(t *testing.T) {
	unjudged(t, yardAndTruck, idle(), func(b bench) { b.expectUnshared(b.losesTheLogOfATrip(), 0) })
}

// For all that it knows, the absent node has the lost write.
func TestOpenATruckThatHasLostAWriteRefusesReadsWhileANodeIsAway(t *testing.T) {
	unjudged(t, yardAndTruck, idle(), func(b bench) {
		b.set("yard-0", "old", "v")
		away := b.Machine("yard-2")
		b.Kill(away, true)
		b.Run(3 * time.Second)
		truck := b.losesTheLogOfATrip()
		b.expectFailure(len(b.values(truck, "old")) == 0, "it refuses a key that it has")
		b.Start(away, scenario.DiskKept)
		b.awaitValues("old", "v")
	})
}

func TestATrucksTripsShareOneOrigin(t *testing.T) {
	onSeeds(t, yardAndTruck, idle(), func(b bench) {
		truck, origins := b.Machine("truck-0"), 0
		for trip := range 5 {
			b.driveOff()
			b.set(truck.ID, "trip", strconv.Itoa(trip))
			b.Do("{do: heal}")
			b.awaitValues("trip", strconv.Itoa(trip))
			if b.Run(3 * time.Second); trip == 0 {
				origins = len(truck.Node.Held())
			}
		}
		if got := len(truck.Node.Held()); got != origins {
			b.t.Errorf("%d origins after five trips, and %d after one", got, origins)
		}
	})
}

func TestSoloChaos(t *testing.T) {
	withSolos := func(r *rand.Rand, sc *scenario.Scenario, _ *Options) {
		sure := r.IntN(len(sc.Sites))
		for i := range sc.Sites {
			sc.Sites[i].Solo = i == sure || r.IntN(2) == 0
		}
	}
	strands := func(s *storm) []func() { return append(s.strains(), s.isolate, s.isolate, s.isolate) }
	sweep(t, max(1, *seedCount/2), strands, withSolos)
}

func (b bench) stockTheTruck() {
	b.Run(5 * time.Second)
	b.save("yard-0", record.SupplyOp(stockKey, record.Delivery{Site: "yard", Units: 1}, record.Delivery{Site: "truck", Units: 1}))
	b.Run(time.Second)
}

func (a *app) verdictAt(node string, ops []record.Op) record.Verdict {
	s := a.answerTo(a.write(node, ops...))
	if a.Run(time.Second); s.Fate != order.Saved {
		a.t.Fatalf("at %s it is %+v", node, s.Outcome)
	}
	return s.Results[0].Verdict()
}

// The truck saves a put, but its app hears only UNCERTAIN, and carries its token to the yard.
func (b bench) putInDoubtOnTheTruck() (*app, []record.Op) {
	a, put, truck := b.roamingApp(), record.Once(nil, []byte("id"), []record.Op{putOp(10)}), b.Machine("truck-0")
	a.useToken(truck.ID)
	if v := a.verdictAt(truck.ID, put); v != record.Ran {
		b.t.Fatalf("the first attempt gets verdict %d", v)
	}
	a.token = a.token.Attempted(put[0].Key, truck.Node.MeshTime(truck.Clock()))
	a.useToken("yard-1")
	return a, put
}

func (b bench) resendInTheYard(a *app, put []record.Op) {
	for range 3 { // the first has the roll called
		if v := a.verdictAt("yard-1", put); v != record.Unknown {
			b.t.Fatalf("in the split the resend gets verdict %d", v)
		}
	}
	if v := a.verdictAt("yard-1", record.Once(nil, []byte("next"), []record.Op{putOp(1)})); v != record.Ran {
		b.t.Fatalf("the next put gets verdict %d", v)
	}
	b.doAndSettle("{do: heal}")
	if v := a.verdictAt("yard-1", put); v != record.Repeated {
		b.t.Fatalf("after the heal the resend gets verdict %d", v)
	}
	b.awaitValues(string(stockKey), "13")
}

func TestAPutInDoubtOnATruckRunsInNoOtherIsland(t *testing.T) {
	for _, name := range []string{"keeper", "host"} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, soloMeshes[name], idle(), func(b bench) {
				b.stockTheTruck()
				b.driveOff()
				b.Run(5 * time.Second)
				b.resendInTheYard(b.putInDoubtOnTheTruck())
			})
		})
	}
}

// The yard last saw the truck without the flag.
func TestAPutInDoubtOnATruckThatIsMadeSoloWhileAwayRunsInNoOtherIsland(t *testing.T) {
	onSeeds(t, yardAndTruck, idle(), func(b bench) {
		truck := b.Machine("truck-0")
		restart := func(solo bool) {
			b.Kill(truck, false)
			truck.spec.Solo = solo
			b.Start(truck, scenario.DiskKept)
			b.Run(5 * time.Second)
		}
		b.stockTheTruck()
		restart(false)
		b.driveOff()
		b.Run(3 * time.Second)
		restart(true)
		b.resendInTheYard(b.putInDoubtOnTheTruck())
	})
}

// Its token from IFLOST names no ID, so a new put waits too, for as long as an ID may be resent.
func TestAPutWhoseConnectionWasLostRunsInNoOtherIsland(t *testing.T) {
	onSeeds(t, yardAndTruck, idle(), func(b bench) {
		b.stockTheTruck()
		b.driveOff()
		b.Run(5 * time.Second)
		a, put := b.roamingApp(), record.Once(nil, []byte("id"), []record.Op{putOp(10)})
		a.useToken("truck-0")
		ifLost := a.token.IfLost(b.Machine("truck-0").Node.MeshTime(b.Machine("truck-0").Clock()) + 500).AttemptedAny()
		expect := func(node string, ops []record.Op, want record.Verdict) {
			b.t.Helper()
			if v := a.verdictAt(node, ops); v != want {
				b.t.Fatalf("at %s the put gets verdict %d, want %d", node, v, want)
			}
		}
		expect("truck-0", put, record.Ran)
		a.token = a.token.Join(ifLost)
		a.useToken("yard-1")
		next := record.Once(nil, []byte("next"), []record.Op{putOp(1)})
		for _, ops := range [][]record.Op{put, put, next, next} {
			expect("yard-1", ops, record.MayBeResent)
		}
		b.doAndSettle("{do: heal}")
		expect("yard-1", put, record.Repeated)
		a.verdictAt("yard-1", next) // it has the roll called
		a.verdictAt("yard-1", next)
		b.awaitValues(string(stockKey), "13")
	})
}

func TestATruckThatIsAloneTakesAFileIn(t *testing.T) {
	onSeeds(t, yardAndTruck, idle(), func(b bench) {
		b.driveOff()
		b.set("truck-0", "near", "1")
		b.set("yard-0", "far", "2")
		b.bringIn("truck-0", b.fileOf("yard-0"))
		b.expectAt("truck", "far", "2")
		b.Mend()
	})
}
