package bulk

import (
	"context"
	"time"

	"atoll/cmd/atoll/bulk/backup"
)

// A batch is some records that are written together.
type batch struct {
	records []backup.Record
	goesOn  bool // the next has more of its last key
}

// A cut says where a batch ends.
type cut int

const (
	anywhere    cut = iota // that it is full
	betweenKeys            // so no key is split
	withinKeys             // and also with each key, so it has only one
)

// batches cuts some of the spool's records into batches.
func (s *Spool) batches(wanted func(backup.Record) bool, where cut, most, perSecond int, window *window) func(context.Context, func(batch) error) error {
	return func(ctx context.Context, submit func(batch) error) error {
		var records []backup.Record
		var size int
		var follows bool // the batch goes on with a stream
		due := time.Now()
		if perSecond > 0 {
			most = min(most, max(1, perSecond/10))
		}
		flush := func(goesOn bool) error {
			if perSecond > 0 { // time lost to a stall is not made up in a burst
				select {
				case <-time.After(time.Until(due)):
				case <-ctx.Done():
					return ctx.Err()
				}
				due = time.Now().Add(time.Duration(len(records)) * time.Second / time.Duration(perSecond))
			}
			if err := window.enter(ctx, size, follows); err != nil {
				return err
			}
			full := batch{records, goesOn}
			records, size, follows = make([]backup.Record, 0, len(records)), 0, goesOn && ofStream(records[len(records)-1])
			return submit(full)
		}
		err := s.read(func(r backup.Record) (err error) {
			if !wanted(r) {
				return nil
			}
			if len(records) > 0 {
				goesOn, full := r.Key == records[len(records)-1].Key, len(records) >= most || size >= window.batchBytes(follows)
				if full && !(goesOn && where == betweenKeys) || !goesOn && where == withinKeys {
					err = flush(goesOn)
				}
			}
			records, size = append(records, r), size+sizeOf(r)
			return err
		})
		if err != nil || len(records) == 0 {
			return err
		}
		return flush(false)
	}
}

// sizeOf is about what records take on a link.
func sizeOf(records ...backup.Record) (size int) {
	for _, r := range records {
		if size += 16 + len(r.Key) + len(r.Member.Name) + len(r.Value); r.Conflict != nil {
			size += len(r.Conflict.Version) + len(r.Conflict.Value)
		}
	}
	return size
}

// byKey splits a batch of members into those of each key.
func byKey(records []backup.Record) (keys [][]backup.Record) {
	first := 0
	for i, r := range records {
		if i+1 == len(records) || records[i+1].Key != r.Key || records[i+1].Member.Type != r.Member.Type {
			keys, first = append(keys, records[first:i+1]), i+1
		}
	}
	return keys
}
