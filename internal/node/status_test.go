package node

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"atoll/internal/api/meter"
	"atoll/internal/data/status"
	"atoll/internal/storage/disk"
)

// observed boots a node, whose loop the test must run.
func observed(t *testing.T, seeds ...string) (*loop, *observer) {
	folder, err := disk.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { folder.Close() })
	l := testLoop(t, "127.0.0.1:0")
	cfg := Config{FS: folder, ID: "a", Site: "hq", Secret: []byte("a secret for this test"), Seeds: seeds, Log: slog.New(slog.DiscardHandler)}
	if err := l.boot(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
	o := newObserver(backend{l.node, l}, "")
	o.traffic = meter.NewHistory(new(meter.Meter), time.Now())
	return l, o
}

func TestTheStatusNamesASeedThatDoesNotResolve(t *testing.T) {
	usual := lookUp
	defer func() { lookUp = usual }()
	lookUp = func(_ context.Context, _, host string) ([]netip.Addr, error) {
		return nil, errors.New("no such host: " + host)
	}
	l, o := observed(t, "hq-0:7379")
	stopped := make(chan error)
	go func() { stopped <- l.run(func(time.Duration) {}) }()
	s, err := o.Describe(t.Context())
	if err != nil || !slices.ContainsFunc(s.Warnings, func(w status.Warning) bool { return strings.Contains(w.Message, "no such host: hq-0") }) {
		t.Errorf("the status is %+v, %v", s, err)
	}
	l.post(func(now time.Duration) { l.drained = true; l.node.Retire(now) })
	<-stopped
}

func TestASiteThatIsSlowToReportLeavesTimeForTheStatus(t *testing.T) {
	booted, o := observed(t)
	synctest.Test(t, func(t *testing.T) {
		l := &loop{inbox: newMailbox[event]()} // whose bell no socket rings
		l.seedErr.Store(booted.seedErr.Load())
		o.loop, o.turn = l, make(chan struct{}, 1)
		ctx, cancel := context.WithTimeout(t.Context(), surveyWait/2)
		defer cancel()
		go func() { // the loop
			<-l.inbox.bell
			l.inbox.take() // the survey, which gets no answer
			<-o.turn
			select {
			case <-l.inbox.bell:
				l.inbox.take()[0].do(bootTime())
			case <-ctx.Done():
			}
		}()
		if _, err := o.Report(ctx); err != nil {
			t.Error(err)
		}
	})
}
