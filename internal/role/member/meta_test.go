package member

import (
	"encoding/hex"
	"reflect"
	"testing"
	"time"

	"atoll/internal/data/frontier"

	"atoll/internal/data/epoch"
	"atoll/internal/island/election"
	"atoll/internal/island/fresh"
)

func TestAMetaOfVersion1StillOpens(t *testing.T) {
	// Joined, in epoch 7, with a wall clock that is 2 s ahead of the mesh time 1000, and three bytes of peers.
	old, _ := hex.DecodeString("010101" + "000000000000000000" + "07" + "d00f" + "f02e" + "03616263")
	want := meta{Record: election.Record{Member: true, Joined: true}, followed: epoch.Epoch{Number: 7}, peers: []byte("abc"),
		clock: fresh.Saved{Reading: fresh.Reading{Time: 1000}, WallError: 2000}}
	got, err := parseMeta(old)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	want.ran, want.milestones = time.Hour, []milestone{{upTo(1, 900), time.Minute}}
	if got, err = parseMeta(want.encode()); err != nil || !reflect.DeepEqual(got.milestones, want.milestones) || got.clock != want.clock || got.ran != want.ran {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestFewMilestonesGiveAHorizonThatIsNeverEarlyAndLittleLate(t *testing.T) {
	var a ageing
	const step, span = 10 * time.Minute, 400 * 24 * time.Hour
	for now := step; now <= span; now += step {
		a.add(upTo(1, uint64(now.Milliseconds())), now)
	}
	if len(a.milestones) > 150 {
		t.Errorf("%d milestones", len(a.milestones))
	}
	for age := 3 * time.Hour; age < span/2; age += age / 3 {
		if kept := span - time.Duration(a.horizon(span, age).Len())*time.Millisecond; kept < age || kept > age+age/4 {
			t.Errorf("an age of %v keeps %v", age, kept)
		}
	}
}

func upTo(origin frontier.Origin, last uint64) frontier.Frontier {
	return frontier.Frontier{{Origin: origin, First: 1, Last: last}}
}

// A node that moves between two islands must not take it that their writes have met.
func TestAHorizonHasOnlyWhatOneCopyHeld(t *testing.T) {
	var a ageing
	a.add(upTo(1, 5).Union(upTo(2, 9)), time.Second)
	other := upTo(1, 7).Union(upTo(3, 4))
	a.add(other, 2*time.Second)
	if got := a.horizon(time.Hour, time.Minute); !reflect.DeepEqual(got, other) {
		t.Errorf("got %v, want %v", got, other)
	}
}
