package member

import (
	"testing"
	"time"

	"atoll/internal/data/frontier"
)

func TestAMeetingLastsBrieflyFromEachRecordThatNoOpeningNames(t *testing.T) {
	upTo := func(last uint64) frontier.Frontier {
		return frontier.Of(frontier.Range{Origin: 7, First: 1, Last: last})
	}
	m := meeting{known: upTo(5)}
	for _, step := range []struct {
		second         time.Duration
		last           uint64
		carrying, want bool
	}{{1, 5, false, false}, {2, 6, false, true}, {3, 6, false, true}, {9, 6, false, false}, {10, 9, true, false}, {11, 9, false, false}, {12, 10, false, true}} {
		if m.under(step.second*time.Second, upTo(step.last), step.carrying, false) != step.want {
			t.Errorf("it is wrong at %+v", step)
		}
	}
}

func TestALinkAloneKeepsNoMeetingGoing(t *testing.T) {
	var m meeting
	if m.under(time.Second, nil, false, true) {
		t.Error("it began before any record came")
	}
	seen := frontier.Of(frontier.Range{Origin: 7, First: 1, Last: 1})
	for _, second := range []time.Duration{10, 14, 17} {
		if got := m.under(second*time.Second, seen, false, true); got != (second < 17) {
			t.Errorf("at %d s, with a last record at 10 s, it is %v", second, got)
		}
	}
}
