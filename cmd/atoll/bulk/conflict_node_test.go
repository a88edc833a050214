package bulk_test

import (
	"testing"

	"atoll/client"
	"atoll/internal/data/record"
	"atoll/test/drill/meshtest"
)

func TestARestoredConflictKeepsTheNameOfAnotherMeshsNode(t *testing.T) {
	r := newRestorer(t)
	r.do("beds", "SET @ 1")
	r.do("beds", "ATOLL.ADDCONFLICT @ "+record.VersionOfCopy(5)+" 1970-01-01T00:00:00.005Z retired-7 2")
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	for _, addrs := range [][]string{m.Addrs(meshtest.Keeper), m.Addrs(meshtest.Cache)} {
		c, err := client.New(client.Options{Addrs: addrs})
		meshtest.Must(t, err)
		defer c.Close()
		if losers, err := c.Conflicts(t.Context(), r.prefix+"beds"); len(losers) != 1 || losers[0].Node != "retired-7" {
			t.Errorf("the conflicts are %+v, %v", losers, err)
		}
	}
}
