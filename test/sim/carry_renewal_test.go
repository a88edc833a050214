package sim

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
)

// The north's member expires and is written twice under one host. In between, a file takes it to the south, which renews it.
func TestAMemberThatAFileTookAwayOutlastsItsExpiryAtHome(t *testing.T) {
	t.Parallel()
	key := []byte("team")
	put := func(value string) []record.Op {
		return []record.Op{record.OpenOp(record.TypeHash, key, 1), {Key: record.AppendRowKey(nil, record.TypeHash, key, "lead"), Value: []byte(value)}}
	}
	for name, maker := range map[string]string{"host": "a-0", "cache": "a-2"} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, twoTrios, withTrioCaches(), func(b bench) {
				afterExpiry := func(value string) {
					b.save("a-1", expireIn("team", 100*ms))
					b.Run(time.Second)
					b.save("a-1", put(value)...)
				}
				b.cutOffB()
				b.save("a-1", put("first")...)
				afterExpiry("carried")
				b.bringIn("b-1", b.fileOf(maker))
				b.save("b-1", expireIn("team", time.Hour))
				afterExpiry("last")
				b.bringIn("a-1", b.fileOf("b-1"))
				b.Run(3 * time.Second)
				if lost := b.Inspect(b.Machine("a-1"), key).Infos[0].Conflicts; len(lost) != 1 || string(lost[0].Value) != "carried" {
					b.t.Errorf("the conflicts are %+v", lost)
				}
			})
		})
	}
}

// packsFromAfar has a site c, whose node makes the file.
var packsFromAfar = strings.Replace(twoTrios, "links:", `  - {name: c, nodes: 1, ram_gib: [4], lan: {rtt: 1ms, mbit: 100}}
links:
  - {name: ac, between: [a, c], kind: tunnel, rtt: 300ms, mbit: 30}`, 1)

var expiringTeams = []string{"red", "green", "blue", "gold"}

// replaceLead lets one of the hashes expire, and writes it again.
func (b bench) replaceLead(node string, n int) {
	team := expiringTeams[n%len(expiringTeams)]
	b.send(node, expireIn(team, ms))
	b.Run(20 * ms)
	b.send(node, memberOps(record.TypeHash, team, record.Op{}, "lead", fmt.Sprint(n, "."))...)
	b.Run(40 * ms)
}

// lostRenewals has site b renew the hashes of a file, and send its own back.
func (b bench) lostRenewals(file []byte) (lost []string) {
	b.bringIn("b-1", file)
	carried := map[string]string{}
	for _, team := range expiringTeams {
		if got := b.contents(b.Machine("b-1"), team); !strings.HasPrefix(got, "missing") {
			carried[team] = got
			b.save("b-1", expireIn(team, time.Hour))
		}
	}
	b.bringIn("a-1", b.fileOf("b-1"))
	b.Run(3 * time.Second)
	for team, renewed := range carried {
		if got := b.contents(b.Machine("a-1"), team); !strings.Contains(got, renewed) {
			lost = append(lost, fmt.Sprintf("%s was renewed, and the key has %q", renewed, got))
		}
	}
	if len(carried) == 0 {
		b.t.Error("the file has no hash")
	}
	return lost
}

// If packing is slow, each member is replaced many times before the file is done.
func TestAMemberThatKeepsExpiringWhileAFileIsPackedOutlastsThat(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ lag, hostStopsAt time.Duration }{"quick": {}, "slow": {lag: 6 * time.Second}, "new host": {3 * time.Second, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, packsFromAfar, idle(), func(b bench) {
				b.cutOffB()
				b.Machine("c-0").bulkLag = c.lag
				if c.hostStopsAt != 0 {
					b.After(c.hostStopsAt, func() { b.Kill(b.Machine("a-0"), false) })
				}
				maker := b.Machine("c-0").carryOut()
				for n := 0; maker.file() == nil; n++ {
					if maker.Carry != nil && maker.Err != nil {
						b.t.Fatal(maker.Err)
					}
					b.replaceLead("a-1", n)
				}
				b.Machine("c-0").bulkLag = 0
				if lost := b.lostRenewals(maker.file()); len(lost) > 0 {
					b.t.Error(lost)
				}
			})
		})
	}
}

func TestAFileWhoseMakerKeepsLosingItsHostLosesNoRenewal(t *testing.T) {
	onSeeds(t, packsFromAfar, idle(), func(b bench) {
		b.cutOffB()
		far := b.Machine("c-0")
		far.bulkLag = 2500 * ms
		maker := far.carryOut()
		for n := 0; maker.file() == nil; n++ {
			if maker.Carry != nil && maker.Err != nil {
				b.t.Fatal(maker.Err)
			}
			if host := cmp.Or(far.Node.Status().Host, "a-0"); n%50 == 25 && host != far.ID {
				b.stopFor(b.Machine(host), 700*ms, true)
			}
			if b.Machine("a-1").Running() {
				b.replaceLead("a-1", n)
			} else {
				b.replaceLead("a-2", n)
			}
		}
		far.bulkLag = 0
		b.Run(3 * time.Second)
		if lost := b.lostRenewals(maker.file()); len(lost) > 0 {
			b.t.Error(lost)
		}
	})
}

// The host ends the hashes again as their heads come, before it has all the file's records.
func TestAFilesFieldsOfHashesThatHaveExpiredAreNoConflicts(t *testing.T) {
	onSeeds(t, twoTrios, idle(), func(b bench) {
		const hashes = 300
		each := func(node string, ops func(key []byte) []record.Op) {
			var all []record.Op
			for i := range hashes {
				all = append(all, ops(fmt.Append(nil, "ward", i))...)
			}
			b.save(node, all...)
		}
		put := func(field string) func([]byte) []record.Op {
			return func(key []byte) []record.Op {
				return []record.Op{record.OpenOp(record.TypeHash, key, 1), {Key: record.AppendRowKey(nil, record.TypeHash, key, field)}}
			}
		}
		each("a-1", put("beds"))
		b.Run(time.Second)
		b.cutOffB()
		each("b-1", put("cots"))
		file := b.fileOf("b-1")
		each("a-1", func(key []byte) []record.Op { return []record.Op{expireIn(string(key), 100*ms)} })
		b.Run(time.Second)
		b.bringIn("a-0", file)
		b.Run(3 * time.Second)
		for i := range hashes {
			if got := b.contents(b.Machine("a-1"), fmt.Sprint("ward", i)); got != "missing" {
				b.t.Fatalf("hash %d has %q", i, got)
			}
		}
	})
}
