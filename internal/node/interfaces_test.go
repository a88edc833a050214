package node

import (
	"context"
	"log/slog"
	"os/exec"
	"testing"
	"time"

	"atoll/test/drill/netns"
)

func TestANewAddressIsNoticedBeforeTheNextRecheck(t *testing.T) {
	netns.Enter(t)
	l := &loop{inbox: newMailbox[event](), udp: testLoop(t, ":0").udp}
	l.addresses, _ = advertised(t.Context(), nil, l.udp.local)
	ctx, cancel := context.WithTimeout(t.Context(), addressRecheck-100*time.Millisecond)
	defer cancel()
	l.inbox.ring = cancel
	// It adds one after another, since the first may come before the watch begins.
	renumber := exec.CommandContext(ctx, "sh", "-c", "for i in $(seq 40); do ip address add 198.51.100.$i/24 dev modem; sleep 0.1; done")
	if err := renumber.Start(); err != nil {
		t.Fatal(err)
	}
	l.watchAddresses(ctx, Config{Log: slog.New(slog.DiscardHandler)})
	_ = renumber.Wait() // it has been killed
	if len(l.inbox.take()) == 0 {
		t.Error("the loop got no new addresses")
	}
}
