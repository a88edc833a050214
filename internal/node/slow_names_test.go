package node

import (
	"context"
	"log/slog"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// A resolver gives its first name server 5 s before it asks the second.
func TestASeedIsFoundThoughTheFirstNameServerIsDead(t *testing.T) {
	booted, _ := observed(t)
	usual := lookUp
	defer func() { lookUp = usual }()
	lookUp = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		select {
		case <-time.After(5100 * time.Millisecond):
			return []netip.Addr{netip.IPv6Loopback()}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	synctest.Test(t, func(t *testing.T) {
		l := &loop{inbox: newMailbox[event](), udp: booted.udp, addresses: booted.addresses}
		ctx, cancel := context.WithTimeout(t.Context(), 3*addressRecheck)
		defer cancel()
		l.watchSeeds(ctx, Config{Seeds: []string{"hq-0"}, Log: slog.New(slog.DiscardHandler)})
		if news := len(l.inbox.take()); news != 1 {
			t.Errorf("the loop got %d changes of seeds", news)
		}
	})
}
