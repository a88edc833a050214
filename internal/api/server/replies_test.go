package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/island/order"
)

// fillHash gives a new hash so many fields of the largest size.
func (f *fake) fillHash(key string, fields int) {
	b, hash := record.NewBuilder(frontier.Dot{Origin: 2, Seq: 1}), recordtest.NewCollection{Type: record.TypeHash, Key: []byte(key)}
	for i := range fields {
		row, state := hash.Row(fmt.Sprint(i), make([]byte, record.MaxValueBytes), b.Next())
		b.Add(row, state, nil)
	}
	b.Add(hash.Key, hash.Head(b.Next()), nil)
	batch := b.Finish()
	f.store.Apply(batch)
	f.held.Store(new(f.Held().Add(batch.Range)))
}

func TestEveryLargeReplyNeedsRoom(t *testing.T) {
	for _, role := range []string{"keeper", "cache"} {
		t.Run(role, func(t *testing.T) {
			f := start(t, Config{})
			c := f.dial()
			c.script("SET v "+strings.Repeat("v", record.MaxValueBytes), "+OK")
			reads := []string{"ATOLL.EXEC" + strings.Repeat(" 1 COMMAND", 30), "COMMAND DOCS" + strings.Repeat(" atoll.setif", 1000), "MGET v v v v"}
			if role == "keeper" {
				f.fillHash("h", 8)
				reads = append(reads, "HGETALL h", "HVALS h", "HMGET h 0 1 2 3", "HRANDFIELD h -9 WITHVALUES")
			} else {
				f.cache.Store(true)
				f.keep(1)
			}
			for _, read := range reads {
				const others = maxBufferedBytes - smallReplyBytes
				f.server.buffered.Add(others)
				c.send(read)
				got := c.reply()
				if f.server.buffered.Add(-others); got != "-"+errNoRoomForReply {
					t.Errorf("%.20s gives %d bytes on a node with no room", read, len(got))
				}
				c.script(read, "[...")
			}
		})
	}
}

func TestRepliesTakeAQuarterOfASmallMemory(t *testing.T) {
	f := start(t, Config{Memory: 128 << 20})
	f.fillHash("h", 200)
	replies := map[byte]int{}
	for range 6 {
		c := f.dial()
		c.send("HGETALL h")
		first, _ := c.r.ReadByte()
		replies[first]++
	}
	if replies['*'] < 2 || replies['-'] < 2 { // the kernel takes a part of each
		t.Errorf("of six unread replies of 12.5 MiB, %d were built and %d refused", replies['*'], replies['-'])
	}
}

func TestCommandsWithNoKeyCountTowardsATransactionsReply(t *testing.T) {
	c := start(t, Config{}).dial()
	for _, last := range []string{"GET k", "INCR k"} {
		c.send(slices.Concat([]string{"MULTI"}, slices.Repeat([]string{"COMMAND"}, 1000), []string{last, "EXEC"})...)
		c.replies(1002)
		got := c.reply()
		if len(got) > 2*order.MaxToldBytes || !strings.Contains(got, "-ERR reply too large") || strings.HasSuffix(got, "bytes]") {
			t.Errorf("the reply has %d bytes, and ends with %q", len(got), got[len(got)-40:])
		}
	}
}
