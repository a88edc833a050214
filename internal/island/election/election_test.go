package election

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
)

func TestTheViewElectsByStandingThenRank(t *testing.T) {
	for _, c := range []struct {
		want    string
		members []*view.Advert // best rank first
	}{
		{"a", []*view.Advert{{ID: "a", Standing: view.Ready, DiskOK: true}, {ID: "b", Standing: view.Ready, DiskOK: true}}},
		{"b", []*view.Advert{{ID: "a", Standing: view.Joined, DiskOK: true}, {ID: "b", Standing: view.Lapsed, DiskOK: true}}},
		{"b", []*view.Advert{{ID: "a", Standing: view.Ready}, {ID: "b", Standing: view.Member, DiskOK: true}}},
		{"", []*view.Advert{{ID: "a", DiskOK: true}, {ID: "b", DiskOK: true}}},
	} {
		got := ""
		if host := Host(&view.View{Members: c.members, Core: c.members}); host != nil {
			got = host.ID
		}
		if got != c.want {
			t.Errorf("%+v and %+v elect %q, not %q", c.members[0], c.members[1], got, c.want)
		}
	}
}

func TestANodeThatKeepsReturningIsHeldDownUntilItCalms(t *testing.T) {
	s, now := NewStanding(Record{Joined: true}), time.Duration(0)
	waitForReady := func() time.Duration {
		s.Update(now, 0, false, false, now.Milliseconds())
		began := now
		for s.Update(now, 0, true, true, now.Milliseconds()) != view.Ready {
			now += time.Second
		}
		return now - began
	}
	if first, second, third := waitForReady(), waitForReady(), waitForReady(); first != 0 || second != 0 || third < firstHoldDown || third > maxHoldDown {
		t.Errorf("it waited %v, %v and %v", first, second, third)
	}
	if now += 10 * time.Minute; waitForReady() != 0 {
		t.Error("it is still held down after ten calm minutes")
	}
}

func FuzzNotice(f *testing.F) {
	e := epoch.Epoch{Number: 3, Host: "a", Boot: 9}
	position := frontier.Of(frontier.Range{Origin: 5, First: 1, Last: 8})
	f.Add(notice{duty: e, opening: &epoch.Opening{Epoch: e, Standby: "b", Start: frontier.Dot{Origin: 5, Seq: 9},
		Partial: &epoch.Partial{Written: position},
		Parents: []epoch.Parent{{Epoch: e, Sealed: true, Marks: epoch.Marks{1: {Last: 5, Gaps: []uint64{2, 4}}}, Holders: []epoch.Holder{{Node: "b", Position: position}}}},
	}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		n, err := parseNotice(data)
		if err != nil || n.encode() == nil {
			return
		}
		if again, err := parseNotice(n.encode()); err != nil || !reflect.DeepEqual(again, n) {
			t.Fatalf("%+v came back as %+v, %v", n, again, err)
		}
	})
}

func TestACallerWaitsForThePartnerOfAHostThatItCannotSeeYet(t *testing.T) {
	const reportedAt = time.Second
	e := New(Config{ID: "a"})
	e.view, e.call = &view.View{}, newCall(epoch.Epoch{Number: 2, Host: "a"})
	theirs := epoch.Epoch{Number: 1, Host: "b"}
	e.call.add(reportedAt, report{from: epoch.Holder{Node: "b"}, followed: theirs, role: hosting})
	if until := e.leadersDue(epoch.Epoch{}); until != reportedAt+longWait {
		t.Errorf("with the host's report, it waits until %v", until)
	}
	e.call.add(reportedAt, report{from: epoch.Holder{Node: "c"}, followed: theirs, role: standingBy})
	if until := e.leadersDue(epoch.Epoch{}); until != 0 {
		t.Errorf("with both reports, it waits until %v", until)
	}
}

func TestAQueueOfLateProofsIsOneFlap(t *testing.T) {
	s, now := NewStanding(Record{Joined: true}), time.Minute
	for range 5 {
		for _, age := range []time.Duration{lapseAfter - 20*time.Millisecond, lapseAfter + 60*time.Millisecond} {
			now += 50 * time.Millisecond
			s.Update(now, age, true, true, now.Milliseconds())
		}
	}
	if got := s.Update(now, 0, true, true, now.Milliseconds()); got != view.Ready {
		t.Errorf("once it has caught up it is %v, after %.1f flaps", got, s.Flaps)
	}
}

func TestANodeThatKeepsFallingIllIsHeldDownForLonger(t *testing.T) {
	s, now := NewStanding(Record{Joined: true}), time.Hour
	var holds []time.Duration
	fallIll := func() {
		d := s.HoldDown(now.Milliseconds())
		holds, now = append(holds, d.Round(time.Second)/time.Second), now+d
	}
	for range 7 {
		fallIll()
	}
	now += 2 * time.Minute
	if fallIll(); !slices.Equal(holds, []time.Duration{8, 8, 9, 17, 34, 60, 60, 8}) {
		t.Errorf("it is held down for %d s", holds)
	}
}

func TestAStandbyThatDeclinesGivesTheLogBack(t *testing.T) {
	m := newMesh(t, 2)
	host, standby := m.node("a"), m.node("b")
	origins := m.origins
	host.Seal()
	for host.following.Epoch == standby.following.Epoch { // until the enlistment is on its way
		m.run(stepTime)
	}
	standby.Floor.Number, standby.highest = 50, 50 // it has answered another caller meanwhile
	m.run(2 * time.Second)
	if !host.Open() || host.following.Epoch.Number <= 50 || m.origins != origins {
		t.Errorf("epoch %v has made %d more origins", host.following.Epoch, m.origins-origins)
	}
}
