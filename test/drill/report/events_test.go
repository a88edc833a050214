package report

import (
	"reflect"
	"testing"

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
	f.Sightings[8] = []Sighting{{100 * ms, keeper}, {At: 10 * s}, {15 * s, cache}, {21 * s, keeper}, {30 * s, cache}}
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

func TestANodeThatServesThroughAnotherIsStillAKeeper(t *testing.T) {
	through := load.Status{Role: load.Cache, HasCopy: true}
	f := Facts{Sightings: [][]Sighting{{{0, load.Status{Role: load.Keeper, HasCopy: true}}, {5 * s, through}, {At: 6 * s}, {7 * s, through},
		{9 * s, load.Status{Role: load.Keeper, HasCopy: true}}, {20 * s, load.Status{Role: load.Cache}}}}}
	if got := f.Keepers()[0]; !reflect.DeepEqual(got, []check.Span{{To: 20 * s}}) {
		t.Errorf("it keeps a copy in %v", got)
	}
	if got := f.Detours(0, s); !reflect.DeepEqual(got, []check.Span{{From: 4 * s, To: 9 * s}}) {
		t.Errorf("it serves through another in %v", got)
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
