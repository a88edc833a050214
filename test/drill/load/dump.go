package load

import (
	"errors"
	"fmt"
	"time"

	"atoll/test/drill/check"

	"github.com/zeebo/xxh3"
)

// maxDifferences bounds what a dump keeps of a node that differs from the reference.
const maxDifferences = 100

// Dump reads the value, version and conflicts of a share of the keys, and
// returns a hash of all those answers. With no reference it returns an entry for
// each key. With another node's entries for all keys it returns only the first
// few that differ, so that 400 dumps take the memory of one.
func (c *Client) Dump(keys *Keys, share Share, reference []check.Entry) (hash string, entries []check.Entry, err error) {
	var sum uint64
	var batch []uint32
	read := make([]check.Entry, batchKeys)
	for from := share.First * batchKeys; from < keys.Len(); from += share.Stride * batchKeys {
		batch = keyRange(batch[:0], from, keys.Len())
		for began := time.Now(); ; {
			err := c.readEntries(keys, batch, read)
			if err == nil {
				break
			}
			if !errors.Is(err, ErrRefused) || time.Since(began) > answerTimeout || !Sleep(c.ctx, 100*time.Millisecond) {
				return "", nil, err
			}
		}
		for _, e := range read[:len(batch)] {
			sum += e.Digest
			if reference == nil || e.Digest != reference[e.Key].Digest && len(entries) < maxDifferences {
				entries = append(entries, e)
			}
		}
	}
	return fmt.Sprintf("%016x", sum), entries, nil
}

// readEntries fills entries for a batch of consecutive keys.
func (c *Client) readEntries(keys *Keys, batch []uint32, entries []check.Entry) error {
	for _, key := range batch {
		c.out = keys.appendCommand(c.out, 2, "ATOLL.GET", key)
	}
	var conflicted []int
	err := c.exchange(len(batch), func(i int, r reply) error {
		if r.kind != kindArray {
			return replyError("ATOLL.GET", r)
		}
		key := batch[i]
		entries[i] = check.Entry{Key: key, Value: keys.parseValue(key, r.field("value")), Digest: xxh3.HashSeed(r.text, uint64(key))}
		if string(r.field("conflicts").text) != "0" {
			conflicted = append(conflicted, i)
		} else if entries[i].Value == check.Absent { // its version rises while deleted keys are freed, with no write
			entries[i].Digest = 0
		}
		return nil
	})
	if err != nil || len(conflicted) == 0 {
		return err
	}
	for _, i := range conflicted {
		c.out = keys.appendCommand(c.out, 2, "ATOLL.CONFLICTS", batch[i])
	}
	return c.exchange(len(conflicted), func(i int, r reply) error {
		if r.kind != kindArray {
			return replyError("ATOLL.CONFLICTS", r)
		}
		e := &entries[conflicted[i]]
		e.Digest = xxh3.HashSeed(r.text, e.Digest)
		for conflict := range r.items() {
			e.History = append(e.History, keys.parseValue(e.Key, conflict.field("value")))
		}
		return nil
	})
}
