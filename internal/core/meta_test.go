package core

import (
	"encoding/hex"
	"reflect"
	"testing"
	"time"

	"atoll/internal/election"
	"atoll/internal/fresh"
)

func TestAMetaOfVersion1StillOpens(t *testing.T) {
	// Joined, in epoch 7, with a wall clock that is 2 s ahead of the mesh time 1000, and three bytes of peers.
	old, _ := hex.DecodeString("010101" + "000000000000000000" + "07" + "d00f" + "f02e" + "03616263")
	want := meta{Record: election.Record{Member: true, Joined: true}, epochFloor: 7, peers: []byte("abc"),
		clock: fresh.Saved{Reading: fresh.Reading{Time: 1000}, WallError: 2000}}
	got, err := parseMeta(old)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	want.ran, want.milestones = time.Hour, []milestone{{900, time.Minute}}
	if got, err = parseMeta(want.encode()); err != nil || !reflect.DeepEqual(got.milestones, want.milestones) || got.clock != want.clock || got.ran != want.ran {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestFewMilestonesGiveAHorizonThatIsNeverEarlyAndLittleLate(t *testing.T) {
	var a ageing
	const step, span = 10 * time.Minute, 400 * 24 * time.Hour
	for now := step; now <= span; now += step {
		a.add(milestone{now.Milliseconds(), now})
	}
	if len(a.milestones) > 150 {
		t.Errorf("%d milestones", len(a.milestones))
	}
	for age := 3 * time.Hour; age < span/2; age += age / 3 {
		if kept := span - time.Duration(a.horizon(span, age))*time.Millisecond; kept < age || kept > age+age/4 {
			t.Errorf("an age of %v keeps %v", age, kept)
		}
	}
}
