package report

import (
	"reflect"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/emulator"
	"atoll/test/drill/load"
	"atoll/test/drill/mesh"
	"atoll/test/drill/scenario"
)

func TestAWriteCaughtByTheNextEventIsInBothWindows(t *testing.T) {
	f := demoFacts(t)
	caught := job(3, 13900*ms, 3*s, load.Done)
	caught.Doubts = 2
	f.Log.Writes.Add(caught)
	if e := Build(f).Events; e[0].OutageS != 3 || e[1].OutageS != 3 || e[0].Uncertain != 0 || e[1].Uncertain != 2 {
		t.Errorf("%+v", e)
	}
	f.Log.Writes.Add(job(3, 10*s, 6*s, load.Done)) // in no other window, so all of it counts
	if e := Build(f).Events; e[0].OutageS != 6 {
		t.Errorf("%+v", e)
	}
}

func TestAMergeCountsTheKeysChangedApart(t *testing.T) {
	f := demoFacts(t)
	f.Keys = []check.Key{{}, {}, {}, {Counter: true}}
	f.Changes = append(f.Changes, check.Change{At: 50 * s, Islands: make([]int, 9)})
	f.Steps = append(f.Steps, Step{At: 50 * s, Events: []scenario.Event{{Do: scenario.DoHeal}}, Parts: [][]int{{0, 1}, {7}}})
	session := new(check.Session)
	for _, op := range []check.Op{
		{Key: 0, Node: 0}, {Key: 0, Node: 1}, {Key: 0, Node: 7}, {Key: 3, Node: 0}, {Key: 3, Node: 7}, {Key: 1, Node: 0},
		{Key: 1, Node: 7, Outcome: check.Refused}, {Key: 2, Node: 7, Start: -10 * s}, {Key: 2, Node: 7, End: 10 * s},
	} {
		op.Kind, op.Start, op.End = check.Set, op.Start+45*s, op.End+45*s
		session.Add(op)
	}
	f.Log.Sessions = append(f.Log.Sessions, session)
	if e := Build(f).Events[3]; !reflect.DeepEqual(e.ChangedKeys, []int{3, 2}) || e.ContestedKeys != 1 {
		t.Errorf("%+v", e)
	}
}

func TestRolesFollowSightingsAndLostDisks(t *testing.T) {
	f := demoFacts(t)
	f.Starts[0].DiskLost = true
	f.Steps[1].Events[0].Node, f.Steps[1].Events[0].Disk = "pier-2", scenario.DiskEmpty
	keeper, cache := load.Status{Role: load.Keeper}, load.Status{Role: load.Cache}
	f.Sightings[8] = []Sighting{{At: 100 * ms, Status: keeper}, {At: 10 * s}, {At: 15 * s, Status: cache}, {At: 21 * s, Status: keeper}, {At: 30 * s, Status: cache}}
	f.Usage = make([]mesh.Usage, 9)
	f.Usage[8], f.Usage[2] = mesh.Usage{PeakRSS: 9 << 20, DiskWritten: 5 << 20}, mesh.Usage{PeakRSS: 2 << 20, DiskWritten: 1 << 20}
	f.Log.OtherReads.Add(job(8, 25*s, 1*s, load.Done))
	f.Log.OtherReads.Add(job(8, 35*s, 2*s, load.Done))
	if got, want := f.Keepers()[8], []check.Span{{To: 14 * s}, {From: 21 * s, To: 30 * s}}; !reflect.DeepEqual(got, want) {
		t.Errorf("spans: %v", got)
	}
	r := Build(f)
	if r.Roles != (Roles{1, 8}) || r.RSS != (RSS{9, 2}) || r.DiskWritten != (DiskWritten{6, 5, 1}) || *r.Events[1].KeeperS != 7 ||
		int(r.KeeperReadWait.P50/1000) != 1 || int(r.CacheReadWait.P50/1000) != 2 {
		t.Errorf("%+v", r)
	}
}

func seenAs(role string, detours int, at, until time.Duration) Sighting {
	return Sighting{at, load.Status{Role: role, HasCopy: true, Detours: detours}, until}
}

func TestANodeThatServesThroughAnotherIsStillAKeeper(t *testing.T) {
	f := Facts{Sightings: [][]Sighting{{seenAs(load.Keeper, 0, 0, 4*s), seenAs(load.Cache, 1, 5*s, 5*s), {At: 6 * s}, seenAs(load.Cache, 1, 7*s, 8*s),
		seenAs(load.Keeper, 2, 9*s, 19*s), {At: 20 * s, Status: load.Status{Role: load.Cache, Detours: 2}}}}}
	if got := f.Keepers()[0]; !reflect.DeepEqual(got, []check.Span{{To: 20 * s}}) {
		t.Errorf("it keeps a copy in %v", got)
	}
	if got := f.Detours(0); !reflect.DeepEqual(got, []check.Span{{From: 4 * s, To: 9 * s}}) {
		t.Errorf("it serves through another in %v", got)
	}
}

func TestADetourIsKnownByItsCountAlone(t *testing.T) {
	seen := func(detours int, at, until time.Duration) Sighting { return seenAs(load.Keeper, detours, at, until) }
	for name, c := range map[string]struct {
		sightings []Sighting
		restart   bool // at 10 s
		want      []check.Span
	}{
		"seen late":             {[]Sighting{seen(0, 0, s), seen(1, 4*s, 9*s)}, false, []check.Span{{From: s, To: never}}},
		"between two questions": {[]Sighting{seen(0, 0, s), seen(2, 4*s, 9*s)}, false, []check.Span{{From: s, To: 4 * s}}},
		"none in a pause":       {[]Sighting{seen(0, 0, s), {At: 6 * s}, seen(0, 8*s, 9*s)}, false, nil},
		"none after a restart":  {[]Sighting{seen(0, 0, s), seen(0, 11*s, 19*s)}, true, nil},
		"ended by a restart":    {[]Sighting{seen(0, 0, s), seen(1, 2*s, 9*s), seen(0, 11*s, 19*s)}, true, []check.Span{{From: s, To: 11 * s}}},
		"as many after a restart": {[]Sighting{seen(0, 0, s), seen(2, 2*s, 9*s), {At: 9500 * ms}, seen(2, 11*s, 19*s)}, true,
			[]check.Span{{From: s, To: 2 * s}, {From: 9 * s, To: 11 * s}}},
	} {
		f := Facts{Sightings: [][]Sighting{c.sightings}}
		if c.restart {
			f.Starts = []check.Start{{At: 10 * s}}
		}
		if got := f.Detours(0); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyATrueLackOfKeepersIsCountedApart(t *testing.T) {
	f := demoFacts(t)
	f.Verdict.Keeperless = make([][]check.Span, 9)
	f.Verdict.Keeperless[3] = []check.Span{{From: 20 * s, To: 30 * s}}
	for _, j := range []load.Job{job(3, 25*s, 4*s, load.Refused), job(4, 25*s, 2*s, load.Refused)} {
		j.NeedsKeeper = true
		f.Log.Writes.Add(j)
		f.Log.OtherReads.Add(j)
	}
	f.Log.Writes.Add(job(3, 25*s, 3*s, load.Done)) // a plain SET
	r := Build(f)
	if r.Writes != (Writes{Offered: 3, Saved: 1, Unsaved: 1, NoKeeper: 1}) || r.Reads != (Reads{Offered: 2, Refused: 1, NoKeeper: 1}) || r.WriteWait.Max != 3000 {
		t.Errorf("%+v", r)
	}
}

func TestCalmPeaksLeaveOutEvents(t *testing.T) {
	f := demoFacts(t)
	f.Network.Links = []emulator.Usage{{Name: "radio"}}
	f.Traffic = []Traffic{{check.Span{From: 2 * s, To: 4 * s}, []float64{3}}, {check.Span{From: 18 * s, To: 20 * s}, []float64{9}}}
	if l := Build(f).Links[0]; l.CalmPeakMbit != 3 {
		t.Errorf("%+v", l)
	}
}
