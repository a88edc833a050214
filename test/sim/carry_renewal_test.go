package sim

import (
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
