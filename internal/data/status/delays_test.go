package status

import (
	"testing"
	"time"
)

func TestTheLargestPartOfASlowWriteNamesTheWarning(t *testing.T) {
	for _, c := range []struct {
		part Delay
		mean time.Duration // of the apps' waits
		want string
	}{
		{Delay{Kind: Sync, MS: 200}, 290 * time.Millisecond, ""},
		{Delay{Kind: Sync, MS: 400}, 700 * time.Millisecond, "slow_disk"},
		{Delay{Kind: Sync, MS: 400}, 900 * time.Millisecond, "writes_queue"},
		{Delay{Kind: Processor, MS: 400}, 0, "slow_processor"},
		{Delay{Kind: LinkQueue, MS: 400}, 0, "link_full"},
		{Delay{Kind: Distance, MS: 600}, 0, "far_host"},
	} {
		s := &Status{Members: 2, Host: "a", Serving: true, WriteTime: []Delay{{Kind: Distance, MS: 20}, c.part}}
		s.AddWaiting(c.mean)
		got := ""
		for _, w := range WarningsOf(s) {
			got += w.Code
		}
		if got != c.want {
			t.Errorf("%+v gives %q, want %q", s.WriteTime, got, c.want)
		}
	}
}

func TestAFullLinkIsNotCalledLossy(t *testing.T) {
	s := &Status{Members: 2, Host: "a", Serving: true, Links: []Link{{InUse: true, Loss: new(0.38), QueueMS: 150}}}
	if got := WarningsOf(s); len(got) != 1 || got[0].Code != "link_full" {
		t.Errorf("%+v", got)
	}
}
