package member

import (
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/storage/replica"
	"atoll/test/sim/memfs"
)

// A loneStandby is a node whose hosts the test plays.
type loneStandby struct {
	*Node
	t         *testing.T
	now       time.Duration
	fs        *memfs.FS
	jobs      map[replica.Lane][]func()
	slowFiles bool // only the log's jobs end
}

func newLoneStandby(t *testing.T) *loneStandby {
	s := &loneStandby{t: t, now: time.Second, fs: memfs.New(1)}
	if err := Found(s.fs, "s", make([]byte, 32)); err != nil {
		t.Fatal(err)
	}
	s.restart()
	return s
}

func (s *loneStandby) Run(lane replica.Lane, job func(), done func(time.Duration)) {
	s.jobs[lane] = append(s.jobs[lane], func() { job(); done(s.now) })
}

// restart follows a power cut.
func (s *loneStandby) restart() {
	s.fs, s.jobs, s.slowFiles = s.fs.Synced(), map[replica.Lane][]func(){}, false
	var err error
	s.Node, err = New(Config{ID: "s", Secret: make([]byte, 32)}, Env{FS: s.fs, Runner: s, Rand: rand.NewChaCha8([32]byte{}),
		Log: slog.New(slog.DiscardHandler), Wall: func() time.Time { return time.Unix(1e9, 0).Add(s.now) }, Send: func(netip.AddrPort, []byte) {}}, s.now)
	if err != nil {
		s.t.Fatal(err)
	}
	s.pass()
}

func (s *loneStandby) pass() {
	for range 20 {
		s.now += 5 * time.Millisecond
		for lane, jobs := range s.jobs {
			if lane == replica.LogLane || !s.slowFiles {
				delete(s.jobs, lane)
				for _, job := range jobs {
					job()
				}
			}
		}
		s.Step(s.now)
	}
}

var firstRecord = frontier.Dot{Origin: 9, Seq: 1}

// standBy enlists the node for an epoch that has sealed its last one, and starts at firstRecord.
func (s *loneStandby) standBy(e, continues epoch.Epoch) {
	o := &epoch.Opening{Epoch: e, Standby: "s", Start: firstRecord, Continues: continues,
		Parents: []epoch.Parent{{Epoch: s.elector.Following().Epoch, Sealed: true}}}
	if err := s.elector.OnEnlist(s.now, e.Host, wire.NewReader(o.Append(nil))); err != nil {
		s.t.Fatal(err)
	}
	s.pass()
}

// propose reports whether the node would tell its host of the sync.
func (s *loneStandby) propose() (confirmed bool) {
	b := record.NewBuilder(firstRecord)
	b.Add([]byte("k"), record.State{}, nil)
	msg := append(s.elector.Following().Epoch.Tag().Message(wire.KindPropose), b.Finish().Data...)
	if err := s.duty.(*order.Standby).Message(s.now, msg[0], wire.NewReader(msg[1:])); err != nil {
		s.t.Fatal(err)
	}
	s.pass()
	return s.leavesOldTail()
}

// keeps restarts the node in an island that lists firstRecord as dropped by an epoch.
func (s *loneStandby) keeps(droppedBy epoch.Epoch) bool {
	s.restart()
	if len(s.replica.Tail()) == 0 {
		s.t.Fatal("the tail did not outlast the restart")
	}
	records := frontier.Of(frontier.Range{Origin: firstRecord.Origin, First: 1, Last: 1})
	member{s.Node}.Reporting("caller", []epoch.Dropped{{Epoch: droppedBy, Standby: "s", Records: records}})
	return len(s.replica.Tail()) > 0
}

var fifthOfA = epoch.Epoch{Number: 5, Host: "a", Boot: 1}

// The host of one epoch drops a proposal that never came, and the next epoch gives its number to another write.
func TestAStandbyDiscardsNothingThatItConfirmedInALaterEpoch(t *testing.T) {
	for name, next := range map[string]epoch.Epoch{
		"another host with the same number":          {Number: 5, Host: "b", Boot: 2},
		"another host with a higher number":          {Number: 6, Host: "b", Boot: 2},
		"the same host, which told another its drop": {Number: 7, Host: "a", Boot: 1},
	} {
		for _, slowFiles := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				s := newLoneStandby(t)
				s.standBy(fifthOfA, epoch.Epoch{})
				s.slowFiles = slowFiles
				s.standBy(next, epoch.Epoch{})
				confirmed := s.propose()
				if !confirmed && !slowFiles {
					t.Error("it confirms nothing on a sound disk")
				}
				if confirmed && !s.keeps(fifthOfA) {
					t.Errorf("it discards a write that it has confirmed (slow files: %v)", slowFiles)
				}
			})
		}
	}
}

func TestAStandbyWhoseHostCarriesOnWaitsForNoFile(t *testing.T) {
	s := newLoneStandby(t)
	s.standBy(fifthOfA, epoch.Epoch{})
	s.slowFiles = true
	s.standBy(epoch.Epoch{Number: 6, Host: "a", Boot: 1}, fifthOfA)
	if !s.propose() {
		t.Error("it confirms nothing")
	}
}

func TestAStandbyDiscardsWhatItsLastEpochDropped(t *testing.T) {
	s := newLoneStandby(t)
	s.standBy(fifthOfA, epoch.Epoch{})
	if s.propose(); s.keeps(fifthOfA) {
		t.Error("it keeps the write")
	}
}

func TestAStandbyWhoseDiskHasOnlyItsEpochsNumberKeepsItsTail(t *testing.T) {
	for _, droppedBy := range []epoch.Epoch{fifthOfA, {Number: 5}} {
		s := newLoneStandby(t)
		s.standBy(fifthOfA, epoch.Epoch{})
		s.propose()
		old := s.meta
		old.followed = epoch.Epoch{Number: 5}
		s.replica.SaveMeta(old.encode())
		if s.pass(); !s.keeps(droppedBy) {
			t.Errorf("it discards for %v a write that another fifth epoch may have saved", droppedBy)
		}
	}
}

func TestAStandbyFollowsNoLowerEpochAfterARestart(t *testing.T) {
	s := newLoneStandby(t)
	s.standBy(epoch.Epoch{Number: 5, Host: "b", Boot: 2}, epoch.Epoch{})
	s.restart()
	if s.standBy(fifthOfA, epoch.Epoch{}); s.duty != nil {
		t.Error("it stands by for an epoch that its disk will never name")
	}
}

func TestAMetaOfVersion7GivesItsEpochsNumbers(t *testing.T) {
	old, _ := hex.DecodeString("0700000000000000000000000700000000000000000000000000000000000001060173010900000000000000010203616263")
	m, err := parseMeta(old)
	want := []epoch.Dropped{{Epoch: epoch.Epoch{Number: 6}, Standby: "s", Records: upTo(9, 3)}}
	if err != nil || m.followed != (epoch.Epoch{Number: 7}) || !reflect.DeepEqual(m.dropped, want) || string(m.peers) != "abc" {
		t.Errorf("got %+v, %v", m, err)
	}
}
