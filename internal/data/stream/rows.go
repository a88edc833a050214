// Package stream runs Redis's stream commands on the rows of a collection. An app's node only checks a command's
// arguments. A keeper then runs a read, and the host a write. How rows merge is up to package record;
// see its stream_rows.go, and journal/decisions/streams.md.
package stream

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// An entry's row has its ID for a name, and its packed fields for a value. The other rows start with these.
const (
	runRow     = "run "    // and its start; see run
	lateRow    = "late "   // and its start; see replay
	endRow     = "end "    // and a tag: a mark at the run's last entry, once that has been removed
	tailRow    = "tail"    // the start of the newest run, and who may add to it. Every stream has one
	laneRow    = "lane "   // and a tag; see lanes.go
	deletedRow = "deleted" // a mark at the greatest ID that XDEL has removed
	groupRow   = "group "  // and its name; see group
	ofGroup    = "of "     // and a group's packed name with any generation, and then one of these:

	readRow     = "read "     // and a tag or a lane, and any round: a mark at its last entry which the group has had
	pendingRow  = "pending "  // and an entry's name; see delivery
	consumerRow = "consumer " // and its name: when it was last seen, and when it last got an entry
	closedRow   = "closed"    // see generations.go. It sorts first, so a restore brings it before the rows that it closes
)

// The limits of one command.
const (
	// MaxEntryBytes bounds an entry's packed fields, so that a reply with one fits the note of an ATOLL.ONCE.
	MaxEntryBytes = 60 << 10
	maxNameBytes  = 1024 // of a group or a consumer
	maxMoved      = 10_000
	replyBytes    = 128 // for a stream, beside the fields of one entry
)

// An Index has the names of a stream's rows in order. It also has the entries by their scores, which RunOf gives.
type Index interface {
	From(name string) iter.Seq2[string, float64]
	DownFrom(name string) iter.Seq2[string, float64]
	CountBefore(name string) int

	Scored() int
	ScoredAt(rank int) string
	FromScore(score float64, name string) iter.Seq2[string, float64]
	LastWith(score float64) (name string, ok bool)

	// These go by OwnedKey.
	OwnedFrom(key string) iter.Seq[string]
	OwnedBefore(key string) int
}

// RunOf is the score of an entry's row: its tag.
func RunOf(t record.Type, name []byte) (score float64, isEntry bool) {
	if t != record.TypeStream || !isEntryName(name) {
		return 0, false
	}
	return float64(named(string(name)).tag()), true
}

func isEntryName[T []byte | string](name T) bool { return len(name) == nameBytes && name[0] <= '9' }

// Ends names the last entry of each run, the newest first.
func Ends(index Index) (names []string) {
	for id := range (&stream{Rows: &Rows{Index: index}}).firsts {
		name, _ := index.LastWith(float64(id.tag()))
		names = append(names, name)
	}
	slices.Sort(names)
	slices.Reverse(names)
	return names
}

// LatestTime is that of the greatest ID that a stream has given.
func LatestTime(index Index) (ms int64) {
	for _, prefix := range []string{"", runRow} {
		for name := range index.DownFrom(prefix + lastID.name()) {
			ms = max(ms, int64(named(strings.TrimPrefix(name, prefix)).ms))
			break
		}
	}
	return ms
}

// Rows is one stream, as a keeper or a host has it.
type Rows struct {
	Index
	Key    []byte
	Exists bool
	// Value is that of a row, and is valid until the next call.
	Value func(name string) (_ []byte, ok bool)
	SetBy func(name string) frontier.Dot // the last write or delete of a row, even a hidden one
	// Holds is nil if the copy has all the rows that its head names. Otherwise it reports whether the copy has
	// those from the log that wrote one row: up to that row, or else from it onward.
	Holds      func(name string, onward bool) bool
	Lacks      func(frontier.Frontier) bool // if Holds is set: the copy lacks what some records have made of the key
	Merges     bool                         // a merge is bringing some of those
	EndedAt    int64                        // streams that were deleted, or have expired, gave IDs up to that time
	Ended      record.RunEnds               // the last of those IDs
	EndedApart func(since int64) bool       // see record.Head
	Apart      bool                         // another island may have given IDs that the copy has not heard of
	FromHere   func(name string) bool       // a node of this island wrote that row, which has come with its record. It may be nil
	// HasComeBack reports whether a renewal has brought back a row that some island had hidden. It is nil if none has.
	HasComeBack func(name string) bool
	Loose       bool  // its graph may have forked
	Now         int64 // as a deadline has it, so that no correction of the clock makes an entry idle
	Lead        int64 // how far stamps, and so new IDs, are ahead of that

	// The command may look at so many rows, and give so many bytes. So many others after it want a share.
	Work, Bytes, Others int
	Earlier             bool // one before it has given entries, so it need not
	Cramped             bool // with more Bytes, it would have given more

	// The rest is for a write.
	Put        func(name string, value []byte, how record.Merging) // with nil, it deletes. The Index and Value then show that
	Everywhere func(name string) bool                              // for Tend: every copy has that row, and all that its writer had
	Removable  int                                                 // if not 0, a removal that may stop short does so after so many rows
	Hidden     func(name string) bool                              // for Tend: that row has gone with an earlier stream, and may yet be restored
	Written    func(name string) bool                              // for Tend: that row has a value or a delete
	Log        uint64                                              // names the host's
	Live       frontier.Frontier                                   // the records that the head names
	Lacked     frontier.Frontier                                   // those of them whose rows the host may be without
	Since      uint64                                              // an earlier stream under this key may have given IDs up to that time
	Side       Side                                                // for an XADD
	Merging    bool                                                // for an XADD: some keeper has lately lacked records of a merge
	Seed       uint64                                              // differs for each command in the mesh
	Behind     bool                                                // a merge has yet to bring some rows. Even so, Value is right for those of groups
	Away       bool                                                // if it is Behind: a split holds others back
	AppHasMore bool                                                // if it is Behind: the app's own node has some of those rows
	Sampled    bool                                                // if it is Behind: it has the last entry of each run, whatever it lacks before those
	Coming     func(name string) bool                              // if it is Behind: the merge may change that row

	// Removed reports, if it is Behind, whether a merge is bringing the removal of an entry.
	// If the host waits for that answer or an earlier one, the command will run again.
	Removed func(name string) (removed, waits bool)
}

// A stream is some Rows during one command.
type stream struct {
	*Rows
	Outcome
	runs    *graph // see graph
	charged int    // bytes of rows that count as the reply's
}

// An Outcome is what a command has done.
type Outcome struct {
	Reply
	Event    record.Event // if it has written anything
	Added    ID           // by an XADD
	Gave     []ID         // the entries that a group has delivered or claimed
	InLane   bool         // it has put that entry in one, so the next may not simply follow it
	Joined   bool         // for Tend: it has begun a run
	Looked   int          // at so many rows
	Awaited  int          // for Tend: so many rows can go once the floor has risen
	Grows    bool         // a full store must refuse it
	TooLarge bool         // it must be taken back
	Missed   Lack
}

// A Lack is what a command has missed by running while its stream is Behind.
type Lack uint8

// The lacks.
const (
	NoRows     Lack = iota
	UsefulRows      // its outcome is allowed, but would be better with them
	NewestRow       // it must be taken back, and run again once the stream is Sampled
	NeededRows      // it must be taken back. So must any command that does not say otherwise
)

// IsGroups reports whether a row belongs to a consumer group.
func IsGroups(name string) bool {
	return strings.HasPrefix(name, groupRow) || strings.HasPrefix(name, ofGroup)
}

// Copied is the value of a row in a copy of its stream.
func Copied(name string, value []byte) []byte {
	if name == tailRow { // no host may add to a run that has gone on since
		return []byte{}
	}
	return value
}

// IsEntryOrGroup reports whether a row is one of those, and not a note about them.
func IsEntryOrGroup(name string) bool { return isEntryName(name) || strings.HasPrefix(name, groupRow) }

func (s *stream) whole() bool { return s.Holds == nil }

// lacks says what the command is without, if some rows are on their way.
func (s *stream) lacks(l Lack) {
	if s.Behind {
		s.Missed = l
	}
}

func (s *stream) overspent() bool { return s.Work < 0 || len(s.body) > s.Bytes }

// hasRoom reports whether a reply that may stop short can take another entry.
func (s *stream) hasRoom(entries int, value []byte) bool {
	fits := len(s.body)+s.charged+len(value) < s.Bytes*3/4/(1+s.Others)
	if entries == 0 {
		fits = !s.Earlier || len(value)+replyBytes*(1+s.Others) < s.Bytes
	}
	s.Cramped = s.Cramped || !fits
	return fits && (entries == 0 || s.Work >= 0 && entries < min(maxMoved, 4*maxMoved/(1+s.Others)))
}

func (s *stream) now() uint64 { return idTime(s.Now) }

func idTime(ms int64) uint64 { return uint64(min(max(ms, 1), maxTime)) }

func (s *stream) get(name string) ([]byte, bool) {
	if s.Work--; !s.Exists {
		return nil, false
	}
	return s.Value(name)
}

func (s *stream) has(name string) bool {
	_, ok := s.get(name)
	return ok
}

func (s *stream) fields(name string, least int) (fields []string, ok bool) {
	value, ok := s.get(name)
	return fieldsOf(string(value), least), ok
}

// fieldsOf gives at least so many, since a file may have brought any value.
func fieldsOf(value string, least int) []string {
	fields := strings.Split(value, " ")
	return append(fields, make([]string, max(least-len(fields), 0))...)
}

func (s *stream) put(name string, fields ...string) { s.putAs(record.ByWeight, name, fields...) }

func (s *stream) putAs(how record.Merging, name string, fields ...string) {
	s.Exists = true
	s.Put(name, append([]byte{}, strings.Join(fields, " ")...), how)
}

func (s *stream) delete(name string) { s.Put(name, nil, record.ByWeight) }

// withdraw removes a row, but leaves what another island writes there.
func (s *stream) withdraw(name string) { s.Put(name, nil, record.Withdraws) }

// A mark is an ID that only rises, and so outlasts another island's delete.
func (s *stream) mark(name string) (_ ID, ok bool) {
	value, ok := s.get(name)
	if len(value) <= nameBytes {
		return ID{}, false
	}
	return named(string(value[1:][:nameBytes])), ok
}

func (s *stream) raise(name string, to ID) {
	if old, _ := s.mark(name); to.after(old) {
		s.put(name, record.Lasting+to.name())
	}
}

// under yields the rest of the names that have a prefix, from one on.
func (s *stream) under(prefix, from string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for name := range s.From(prefix + from) {
			if rest, ok := strings.CutPrefix(name, prefix); !ok || s.overspent() || !yield(rest) {
				return
			}
		}
	}
}

// countUnder takes a prefix that ends with a space.
func (s *stream) countUnder(prefix string) int {
	return s.CountBefore(pastPrefix(prefix)) - s.CountBefore(prefix)
}

func pastPrefix(prefix string) string { return prefix[:len(prefix)-1] + "!" }

// removeUnder reports whether that was all of them.
func (s *stream) removeUnder(prefix string) bool {
	most := s.removable(len(prefix))
	names := take(s.under(prefix, ""), most+1)
	for _, name := range names[:min(len(names), most)] {
		s.withdraw(prefix + name)
	}
	return len(names) <= most
}

// removable is how many rows fit the request, if their names have so many bytes more than an entry's.
func (s *stream) removable(longer int) int {
	return min(maxMoved, cmp.Or(s.Removable, maxMoved)*100/(100+longer))
}

func take[T any](all iter.Seq[T], most int) (some []T) {
	if most > 0 {
		all(func(one T) bool { some = append(some, one); return len(some) < most })
	}
	return some
}

func first[T any](all iter.Seq[T]) (one T, ok bool) {
	for one = range all {
		return one, true
	}
	return one, false
}

func decimal(n uint64) string { return strconv.FormatUint(n, 10) }

func number(text string) uint64 {
	n, _ := strconv.ParseUint(text, 10, 64)
	return n
}

// timeText has a fixed width, so that the later of two times wins a merge.
func timeText(ms uint64) string { return ID{ms: ms}.name()[:timeDigits] }

// StartOf gives the place of a row of the graph among the names of entries. It is "" for any other row.
func StartOf(name string) string {
	if kind, start, _ := strings.Cut(name, " "); kind+" " == runRow || kind+" " == lateRow {
		return named(start).name()
	}
	return ""
}

// Loaded gives the value with which a row from a backup or an export is saved, or else what is wrong with it.
func Loaded(name string, value []byte) (_ []byte, problem string) {
	kind, _, _ := strings.Cut(name, " ")
	switch fields := Unpack(value); {
	case kind == tailRow, name == deletedRow, kind+" " == runRow, kind+" " == lateRow, kind+" " == endRow, kind+" " == laneRow, kind+" " == groupRow, kind+" " == ofGroup:
	case !named(name).minted() || named(name).name() != name || named(name).ms > maxTime:
		return nil, "a stream takes only the IDs that Atoll has given"
	case len(fields) == 0 || len(fields)%2 != 0 || len(value) > MaxEntryBytes:
		return nil, `an entry must have up to 60 KiB of fields and values, as in "4:what 4:fire"`
	}
	if kind+" " == runRow {
		value = []byte(Saved(name, string(value)))
	}
	return Copied(name, value), ""
}
