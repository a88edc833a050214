package bulk

import (
	"context"
	"errors"
	"strings"
	"time"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/data/phrase"
)

// These bound a batch on a link with room.
const (
	batchRecords = 500
	batchBytes   = 48 << 10
)

// replacedBytes bounds the values that one command moves to the history, well under what a host takes.
const replacedBytes = 256 << 10

// A Policy says what becomes of a value that a key has already.
type Policy int

// The policies.
const (
	Keep    Policy = iota // it stays
	Archive               // it is replaced, and becomes a conflict if it differs
	Discard               // it is replaced
)

// LoadOptions say how a spool is written.
type LoadOptions struct {
	Existing  Policy
	Clock     Clock
	PerSecond int // the most records a second; 0 for no limit
	Progress  func(records int)
}

// Loaded says what became of the keys that are done. A collection counts as written if any member was.
type Loaded struct {
	Counts                // that were written
	Kept            int64 // keys that had a value, and were left alone
	Expired         int64 // keys that were left out, since their deadlines had passed
	Unsure          int64 // of those and the skipped conflicts, how many an uncertain attempt may have written
	done            int
	changed, spared []backup.Record // one of each collection in a batch, which the counts leave out
	stocks          []backup.Record // values that have met one
}

// Load writes a spool to the mesh. After an error, records that it does not
// count may have been written too.
func (s *Spool) Load(ctx context.Context, c *client.Client, opts LoadOptions) (total Loaded, err error) {
	if err = s.refuseOwnMesh(ctx, c); err != nil {
		return total, err
	}
	window := newWindow()
	var now time.Time
	if s.timed {
		if now, err = c.Clock(ctx); err != nil {
			return total, err
		}
		if err = s.allowForLag(ctx, c, now, opts.Clock); err != nil {
			return total, err
		}
	}
	shortened := new(shortening)
	if s.timed && s.collected && opts.Existing == Archive {
		if shortened, err = s.shortening(now); err != nil {
			return total, err
		}
	}
	var groups rewound
	if s.collected && opts.Existing == Keep && s.shapes == nil {
		if groups, err = s.rewoundGroups(ctx, c); err != nil {
			return total, err
		}
	}
	write := func(ctx context.Context, b batch) (Loaded, error) {
		batch := b.records
		defer func(start time.Time) { window.leave(sizeOf(batch...), time.Since(start)) }(time.Now())
		switch {
		case batch[0].Conflict != nil:
			return addConflicts(ctx, c, batch)
		case batch[0].Member.Type != "":
			return shortened.write(ctx, c, batch, opts.Existing)
		case batch[0].Shares != nil:
			loaded, err := addStocks(ctx, c, batch)
			if err == nil && loaded.Kept > 0 && opts.Existing != Keep {
				err = s.noteOtherTotals(ctx, c, batch)
			}
			return loaded, err
		case opts.Existing == Archive:
			return replace(ctx, c, batch)
		case opts.Existing == Discard:
			loaded, err := overwrite(ctx, c, "MSET", batch)
			if err == nil && s.shapes != nil {
				var unequal int64
				unequal, err = s.checkStocks(ctx, c, loaded.stocks)
				loaded.Kept -= unequal
			}
			return loaded, err
		}
		return addMissing(ctx, c, batch)
	}
	met, changed, expired := collections{}, collections{}, collections{}
	count := func(l Loaded) error {
		for i, r := range append(l.changed, l.spared...) {
			if met.note(r); i < len(l.changed) {
				changed.note(r)
			}
		}
		total.Keys, total.Conflicts, total.Kept = total.Keys+l.Keys, total.Conflicts+l.Conflicts, total.Kept+l.Kept
		total.Unsure += l.Unsure
		opts.Progress(l.done)
		return nil
	}
	var lapsed []string // an earlier run may have left a part of these
	isLive := func(r backup.Record) bool {
		if !hasPassed(r.ExpiresAt, now) {
			return !groups.has(r) && !s.destroyed.has(r)
		} else if expired.note(r) {
			if total.Expired++; isOrdered(r) && s.shapes != nil {
				lapsed = append(lapsed, r.Key)
			}
		}
		return false
	}
	// Values go first: a conflict of a key that was never written marks it as deleted.
	blended := s.collected && (s.shapes == nil || opts.Existing != Discard)
	for kind, some := range []bool{plainValues: true, timedValues: s.timed, stocks: s.stocked, members: blended, conflicts: s.Conflicts > 0} {
		if some && err == nil {
			wanted := func(r backup.Record) bool { return kindOf(r) == kind && !s.takesWhole(r, opts.Existing) && isLive(r) }
			err = inOrder(ctx, loadsInFlight, s.batches(wanted, anywhere, mostOf[kind], opts.PerSecond, window), write, count)
		}
	}
	if err == nil { // or else any of them may be unfinished
		total.Keys, total.Kept = total.Keys+int64(len(changed)), total.Kept+int64(len(met)-len(changed))
	}
	if err == nil && len(s.shapes) > 0 {
		whole := &importer{Spool: s, c: c, opts: opts, window: window, count: count}
		err = whole.run(ctx, func(r backup.Record) bool { return s.takesWhole(r, opts.Existing) && isLive(r) })
		if err == nil {
			err = whole.removeUnfinished(ctx, lapsed)
		}
	}
	return total, err
}

// The kinds of record. A batch has only one.
const (
	plainValues = iota
	timedValues
	stocks
	members
	conflicts
)

// mostOf bounds a batch. A value with a deadline takes three of a command's arguments.
var mostOf = [...]int{plainValues: batchRecords, timedValues: batchRecords * 2 / 3, stocks: batchRecords, members: batchRecords, conflicts: batchRecords}

// hasPassed is false if either time is the zero Time.
func hasPassed(deadline, now time.Time) bool { return !deadline.IsZero() && !deadline.After(now) }

func kindOf(r backup.Record) int {
	switch {
	case r.Conflict != nil:
		return conflicts
	case r.Member.Type != "":
		return members
	case r.Shares != nil:
		return stocks
	case r.ExpiresAt.IsZero():
		return plainValues
	}
	return timedValues
}

// timedCommands stand in for those that take no deadlines.
var timedCommands = map[string]string{"MSET": "ATOLL.SETUNTIL", "ATOLL.REPLACE": "ATOLL.REPLACEUNTIL", "ATOLL.FILL": "ATOLL.FILLUNTIL"}

func withPairs(name string, batch []backup.Record) []any {
	timed := kindOf(batch[0]) == timedValues
	if timed {
		name = timedCommands[name]
	}
	command := append(make([]any, 0, 1+3*len(batch)), name)
	for _, r := range batch {
		if command = append(command, r.Key, r.Value); timed {
			command = append(command, r.ExpiresAt.UnixMilli())
		}
	}
	return command
}

// inParts writes a batch, and halves one whose keys hold too much for one command, or that meets a stock.
func inParts(batch []backup.Record, write func([]backup.Record) error) error {
	err := write(batch)
	if len(batch) < 2 || !tooMuch(err) && !errors.Is(err, client.ErrWrongType) {
		return err
	}
	if err := inParts(batch[:len(batch)/2], write); err != nil {
		return err
	}
	return inParts(batch[len(batch)/2:], write)
}

func tooMuch(err error) bool {
	return errors.Is(err, client.ErrRejected) && strings.Contains(err.Error(), phrase.TooMuchOldData)
}

// overwrite leaves stocks alone. An export has their totals, which must not stop its import.
func overwrite(ctx context.Context, c *client.Client, command string, batch []backup.Record) (Loaded, error) {
	var stocks []backup.Record
	err := inParts(batch, func(part []backup.Record) error {
		_, err := c.Do(ctx, withPairs(command, part)...)
		if len(part) == 1 && errors.Is(err, client.ErrWrongType) {
			stocks, err = append(stocks, part[0]), nil
		}
		return err
	})
	kept := int64(len(stocks))
	return Loaded{Counts: Counts{Keys: int64(len(batch)) - kept}, Kept: kept, done: len(batch), stocks: stocks}, err
}

// presentSizes gives the size of each key's value in the mesh, or -1 if it has none.
func presentSizes(ctx context.Context, c *client.Client, batch []backup.Record) ([]int, error) {
	keys, sizes := make([]string, len(batch)), make([]int, len(batch))
	for i, r := range batch {
		keys[i] = r.Key
	}
	present, err := readValues(ctx, c, keys)
	for i, key := range keys {
		if sizes[i] = -1; len(present) > 0 && present[0].Key == key {
			sizes[i], present = len(present[0].Value), present[1:]
		}
	}
	return sizes, err
}

// replace reads first, since a small value may replace a large one.
func replace(ctx context.Context, c *client.Client, batch []backup.Record) (Loaded, error) {
	sizes, err := presentSizes(ctx, c, batch)
	loaded := Loaded{done: len(batch)}
	for first, end := 0, 0; err == nil && first < len(batch); first = end {
		for size := 0; end < len(batch) && size < replacedBytes; end++ {
			size += sizes[end]
		}
		var part Loaded
		part, err = overwrite(ctx, c, "ATOLL.REPLACE", batch[first:end])
		loaded.Keys, loaded.Kept = loaded.Keys+part.Keys, loaded.Kept+part.Kept
	}
	return loaded, err
}

// addMissing reads first, so that keys which are there cost the mesh no writes.
func addMissing(ctx context.Context, c *client.Client, batch []backup.Record) (Loaded, error) {
	sizes, err := presentSizes(ctx, c, batch)
	var missing []backup.Record
	for i, r := range batch {
		if sizes[i] < 0 {
			missing = append(missing, r)
		}
	}
	var written, unsure int64
	if err == nil && len(missing) > 0 {
		err = inParts(missing, func(part []backup.Record) error {
			n, doubted, err := sumOf(ctx, c, [][]any{withPairs("ATOLL.FILL", part)}, int64(len(part)))
			written, unsure = written+n, unsure+doubted
			return err
		})
	}
	return Loaded{Counts: Counts{Keys: written}, Kept: int64(len(batch)) - written, Unsure: unsure, done: len(batch)}, err
}

func addConflicts(ctx context.Context, c *client.Client, batch []backup.Record) (Loaded, error) {
	commands := make([][]any, len(batch))
	for i, r := range batch {
		loser := r.Conflict
		if commands[i] = []any{"ATOLL.ADDCONFLICT", r.Key, loser.Version, loser.Time.Format(time.RFC3339Nano), loser.Node}; loser.Exists {
			commands[i] = append(commands[i], loser.Value)
		}
	}
	added, unsure, err := sumOf(ctx, c, commands, 1)
	return Loaded{Counts: Counts{Conflicts: added}, Unsure: unsure, done: len(batch)}, err
}

// mostAttempts bounds the repeats of a command whose outcome is uncertain.
const mostAttempts = 5

// A repeated is the last reply to a command.
type repeated struct {
	client.Reply
	doubted bool // an earlier attempt may have done its work
}

// insist sends commands that are harmless to repeat. They get no IDs, of which an island has too few for a large file.
func insist(ctx context.Context, c *client.Client, commands ...[]any) []repeated {
	replies, places := make([]repeated, len(commands)), make([]int, len(commands))
	for i := range places {
		places[i] = i
	}
	for attempt := 1; len(commands) > 0 && attempt <= mostAttempts; attempt++ {
		var again [][]any
		for i, reply := range c.DoMany(ctx, commands...) {
			if replies[places[i]] = (repeated{reply, attempt > 1}); errors.Is(reply.Err, client.ErrUncertain) {
				if commands[i][0] == fillStock && attempt == 1 { // two islands must not both give out its units
					commands[i] = append(commands[i], "AGAIN")
				}
				places[len(again)] = places[i]
				again = append(again, commands[i])
			}
		}
		commands = again
	}
	return replies
}

// sumOf adds up their replies: how many of its records each wrote. Those that a repeat left alone are unsure.
func sumOf(ctx context.Context, c *client.Client, commands [][]any, records int64) (sum, unsure int64, err error) {
	for _, reply := range insist(ctx, c, commands...) {
		n, _ := reply.Value.(int64)
		if sum += n; reply.Err != nil {
			return sum, unsure, reply.Err
		} else if reply.doubted {
			unsure += records - n
		}
	}
	return sum, unsure, nil
}
