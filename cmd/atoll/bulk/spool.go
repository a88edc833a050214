package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/api/sheet"
	"atoll/internal/data/record"
)

// A Spool holds the checked records of a file. So what is written is what was
// checked, even if the file is a pipe or changes meanwhile.
type Spool struct {
	Counts
	Records   int64         // values, members and conflicts
	timed     bool          // some value has a deadline
	stocked   bool          // some is a stock
	collected bool          // some is a member's
	lag       time.Duration // of the file's mesh clock
	delay     time.Duration // that read adds to each deadline
	users     []backup.Record
	graphs    graphs
	destroyed destroyed
	file      *os.File

	*Shortfall
	shapes     shapes  // nil for a backup
	fromServer bool    // and not from a file
	mesh       *uint32 // of that server, if it is a node of Atoll
}

// scratchFile has no name, so it goes with the process.
func scratchFile() (*os.File, error) {
	file, err := os.CreateTemp("", "atoll-spool-")
	if err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a folder with room for the data", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func newSpool(fill func(add func(backup.Record) error) error) (*Spool, error) {
	file, err := scratchFile()
	if err != nil {
		return nil, err
	}
	s, met := &Spool{file: file, Shortfall: new(Shortfall), graphs: graphs{}, destroyed: destroyed{}}, collections{}
	w, err := backup.NewWriter(file, 0)
	if err == nil {
		err = fill(func(r backup.Record) error {
			if r.Lag != 0 {
				s.lag = r.Lag
				return nil
			}
			if r.User {
				s.users = append(s.users, r)
				return nil
			}
			s.add(r, met)
			s.Records++
			s.graphs.note(r)
			s.destroyed.note(r)
			s.timed, s.stocked = s.timed || !r.ExpiresAt.IsZero(), s.stocked || r.Shares != nil
			s.collected = s.collected || r.Member.Type != ""
			return w.Write(r)
		})
	}
	if err == nil {
		err = w.Close()
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return s, nil
}

// Close frees the spool's space.
func (s *Spool) Close() error { return s.file.Close() }

// Source says what the spool was read from.
func (s *Spool) Source() string {
	if s.fromServer {
		return "server's data"
	}
	return "file"
}

// fromStart reads a file without moving others that do.
func fromStart(file *os.File) io.Reader { return io.NewSectionReader(file, 0, math.MaxInt64) }

func (s *Spool) read(each func(backup.Record) error) error {
	return backup.Read(fromStart(s.file), s.graphs.weave(func(r backup.Record) error {
		if !r.ExpiresAt.IsZero() {
			r.ExpiresAt = r.ExpiresAt.Add(s.delay)
		}
		return each(s.shapes.place(r))
	}))
}

// SpoolBackup checks a backup, and keeps its keys that have the prefix.
func SpoolBackup(file io.Reader, prefix string) (*Spool, error) {
	return newSpool(func(add func(backup.Record) error) error {
		return backup.Read(file, func(r backup.Record) error {
			if !r.User && r.Lag == 0 && !strings.HasPrefix(r.Key, prefix) {
				return nil
			}
			return add(r)
		})
	})
}

const mostBadRowsNamed = 10

// SpoolSheet checks a CSV or JSON Lines file, and puts prefix before each key.
// If any row is bad, the error names the first few.
func SpoolSheet(file io.Reader, opts sheet.Options, prefix string) (*Spool, error) {
	return spoolImport(&Shortfall{Note: opts.Note}, func(add func(backup.Record) error) error {
		seen := sightings{}
		var bad int
		var empty, padded, formatted oddRows
		var named strings.Builder
		err := sheet.Read(file, opts, func(row sheet.Row) error {
			row.Key = prefix + row.Key
			if repeat := seen.judge(&row); row.Problem != "" {
				if bad++; bad <= mostBadRowsNamed {
					fmt.Fprintf(&named, "\n  line %d: %s", row.Line, row.Problem)
				}
			} else if !repeat && bad == 0 {
				empty.count(row, row.Value == "" && row.Member.Type == "")
				padded.count(row, strings.Trim(row.Value, " \u00a0") != row.Value)
				formatted.count(row, isFormattedInteger(row.Value))
				return add(backup.Record{Key: row.Key, Value: row.Value, Member: row.Member, ExpiresAt: row.ExpiresAt})
			}
			return nil
		})
		if err != nil {
			return err
		}
		if bad == 0 {
			empty.note(opts, "empty values are saved as such")
			padded.note(opts, "spaces at the ends of values are kept (in CSV, --trim takes them off)")
			formatted.note(opts, "numbers such as 1,250, 12.0 or 1.2E+11 are saved as text, which INCR refuses (a spreadsheet's format 0 gives plain digits)")
			if len(seen) == 0 {
				opts.Note("the file has no rows")
			}
			return nil
		}
		if bad > mostBadRowsNamed {
			fmt.Fprintf(&named, "\n  and %d more", bad-mostBadRowsNamed)
		}
		return fmt.Errorf("bad rows:%s", &named)
	})
}

// formattedInteger is a whole number as a spreadsheet shows it: grouped, with
// zeros after the point, or rounded to an exponent.
var formattedInteger = regexp.MustCompile(`^-?(\d{1,3}([,.' \x{a0}\x{202f}]\d{3})+([.,]0+)?|\d+[.,]0+|\d([.,]\d+)?E\+\d+)$`)

func isFormattedInteger(value string) bool {
	const longest = 32 // spares most values the pattern
	return len(value) <= longest && formattedInteger.MatchString(value)
}

// oddRows are good, but may not be what their author meant.
type oddRows struct{ rows, firstLine int }

func (o *oddRows) count(row sheet.Row, odd bool) {
	if odd {
		o.rows, o.firstLine = o.rows+1, cmp.Or(o.firstLine, row.Line)
	}
}

func (o oddRows) note(opts sheet.Options, text string) {
	if o.rows > 0 {
		opts.Note(fmt.Sprintf("%s: %d, the first on line %d", text, o.rows, o.firstLine))
	}
}

// sightings holds hashes, so a file does not have to fit in memory.
type sightings map[xxh3.Uint128]sighting

type sighting struct {
	line  int
	value uint64
}

// judge gives a row its problem, if it has one, and reports whether it repeats an earlier row.
func (s sightings) judge(row *sheet.Row) (repeat bool) {
	key, value := xxh3.HashString128(row.Key), xxh3.HashStringSeed(row.Value, uint64(row.ExpiresAt.UnixMilli()))
	if row.Member != (sheet.Member{}) {
		// To other rows, its key has a value that no string has: its type.
		whole := sheet.Row{Line: row.Line, Key: row.Key, Value: "\xff\x00" + row.Member.Type, ExpiresAt: row.ExpiresAt}
		s.judge(&whole)
		row.Problem = cmp.Or(row.Problem, row.Member.Problem(row.Value), whole.Problem)
		key = xxh3.HashString128Seed(row.Member.Name, key.Lo)
	}
	switch first, seen := s[key]; {
	case row.Problem != "":
	case keyProblem(row.Key) != "":
		row.Problem = keyProblem(row.Key)
	case len(row.Value) > record.MaxValueBytes:
		row.Problem = "the " + record.ErrValueTooLong.Error()
	case !seen:
		s[key] = sighting{row.Line, value}
	case first.value != value:
		row.Problem = fmt.Sprintf("the key %.80q has another value on line %d", row.Key, first.line)
	default:
		return true
	}
	return false
}

func keyProblem(key string) string {
	if len(key) > record.MaxKeyBytes {
		return "the " + record.ErrKeyTooLong.Error()
	} else if record.TopicOf([]byte(key)) != record.NoTopic {
		return "the key starts with bytes that are reserved"
	}
	return ""
}
