package server

import (
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
)

// Each test here requires the wrong reply of a known issue, so it fails on any other, and once the bug is mended.

// It should wait through the merge.
func TestOpenABlockedReaderFromTheEndIsRefusedInAMerge(t *testing.T) {
	f := start(t, Config{Timeout: 300 * time.Millisecond})
	f.tears.Add(1)
	within(t, 0, 5*time.Second, func() { f.dial().script("XREAD BLOCK 6000 STREAMS log $", "-STALE...") })
}

// It has under 1,024 commands, one key, and far under 192 KiB.
func TestOpenATransactionOfManyMembersIsRefusedWithinTheLimits(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.script("MULTI", "+OK")
	const fields = 20
	command := "HSET k" + strings.Repeat(" f v", fields)
	for range record.MaxWideOps / (1 + fields) {
		c.script(command, "+QUEUED")
	}
	c.script(command, "-"+errTransactionTooWide)
}
