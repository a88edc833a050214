package server

import (
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"atoll/internal/data/record"
)

func TestAFullNodeGivesEachConnectionASmallShare(t *testing.T) {
	f := start(t, Config{})
	c, value := f.dial(), strings.Repeat("v", record.MaxValueBytes)
	c.script("SET v "+value, "+OK")
	f.server.buffered.Add(maxBufferedBytes + 1) // as if other connections held it

	// A node that is not full would buffer all of these replies.
	gets := slices.Repeat([]string{"GET v"}, maxUnreadBytes/len(value)-1)
	c.send(gets...)
	time.Sleep(clogWait / 2)
	if n := f.server.buffered.Load() - maxBufferedBytes; n > 1<<20 {
		t.Errorf("%d more bytes are buffered", n)
	}
	for range gets {
		if reply := c.reply(); reply != value && reply != "-ERR too many unread replies" {
			t.Fatalf("got %.40q", reply)
		}
	}
	c.script("MGET v v v v", "-STALE this node has too many unread replies...")
	f.server.buffered.Add(-maxBufferedBytes - 1)
	c.script("MGET v v v v", "[vvv...")
}

func TestLargeRepliesCountBeforeTheyAreBuilt(t *testing.T) {
	f := start(t, Config{})
	f.dial().script("SET v "+strings.Repeat("v", record.MaxValueBytes), "+OK")
	f.server.buffered.Add(maxBufferedBytes - 1<<20)
	defer f.server.buffered.Add(1<<20 - maxBufferedBytes)
	f.dial().script("MGET"+strings.Repeat(" v", 100), "-STALE ...", "MGET v v v v", "[vvv...")
}

// An idle node has one thread, which its loop shares with every connection.
func TestMakingRoomForALargeReplyGivesWay(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	c := &conn{server: new(Server), sock: new(socket)}
	var done atomic.Bool
	go func() { c.reserve(maxReplyBytes); done.Store(true) }()
	turns := 0
	for ; !done.Load(); turns++ {
		runtime.Gosched()
	}
	if turns < 32 {
		t.Errorf("the loop would have had %d turns", turns)
	}
}
