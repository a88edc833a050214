package client_test

import (
	"testing"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func TestACountersVersionNamesOneValueAcrossASplit(t *testing.T) {
	m, ctx := startFaulty(t), t.Context()
	base, camp := patient(t, m.Addr(meshtest.Cache)), patient(t, m.Addr("camp-1"))
	inspect := func(c *client.Client, want string) string {
		t.Helper()
		entry, err := c.Inspect(ctx, "beds")
		is(t, want)(entry.Value, err)
		return entry.Version
	}
	must(t, camp.Set(ctx, "beds", "40"))
	start := inspect(camp, "40")
	m.Split(t)
	is(t, int64(35))(base.Add(ctx, "beds", -5))
	is(t, int64(37))(camp.Add(ctx, "beds", -3))
	atBase, atCamp := inspect(base, "35"), inspect(camp, "37")
	if atBase == atCamp {
		t.Errorf("35 and 37 both have the version %s", atBase)
	}
	// An app that read 35 at base has not seen camp's value.
	is(t, false)(camp.SetIfVersion(ctx, "beds", atBase, "34"))
	is(t, false)(camp.DeleteIfVersion(ctx, "beds", atBase))

	m.Fault(t, "{do: heal}")
	must(t, base.Resume(camp.Token()))
	merged := inspect(base, "32")
	if start >= min(atBase, atCamp) || max(atBase, atCamp) >= merged {
		t.Errorf("the key went from %s through %s and %s to %s", start, atBase, atCamp, merged)
	}
	is(t, true)(base.SetIfVersion(ctx, "beds", merged, "31"))
}
