package carry

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/level"
	"atoll/internal/data/record"
	"atoll/internal/data/users"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
)

var meshSecret = []byte("a secret")

func records(first, last uint64) frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: 7, First: first, Last: last})
}

// pieces makes a file of three chunks, with two keys in each.
func pieces(t *testing.T, salt byte, needs level.Level) (all [][]byte) {
	p := replica.Parcel{Gives: records(1, 6)}
	for first := uint64(1); first < 6; first += 2 {
		s := store.New()
		for _, seq := range []uint64{first, first + 1} {
			s.Join([]record.Entry{entry(seq)})
		}
		if err := s.Export(nil, func(chunk []byte) error { p.Chunks = append(p.Chunks, chunk); return nil }); err != nil {
			t.Fatal(err)
		}
	}
	out := NewOutgoing(meshSecret, rand.NewChaCha8([32]byte{salt}), Manifest{Level: needs, Node: "clinic-0", Site: "clinic", Users: new(users.Table)}, p)
	for i := range out.Pieces() {
		piece, err := out.Piece(i)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, piece)
	}
	return all
}

func entry(seq uint64) record.Entry {
	dot := frontier.Dot{Origin: 7, Seq: seq}
	return record.Entry{Dot: dot, Key: []byte{'b', 'e', 'd', 's', byte(seq)}, Hidden: []record.Sibling{record.Holding(record.Write{Dot: dot, Stamp: 1}, []byte("a patient"))}}
}

// read takes a file in, a few bytes at a time.
func read(intake Intake, file []byte) (*Incoming, error) {
	intake.Reads, intake.Adder = 1, func(p *replica.Parcel) func([]byte) {
		return func(chunk []byte) { p.Chunks = append(p.Chunks, chunk) }
	}
	in := NewIncoming(intake)
	for part := range slices.Chunk(file, 7) {
		_, _ = in.Write(part) // End repeats its error
	}
	return in, in.End()
}

func TestOnlyWhatTheNodeLacksIsKept(t *testing.T) {
	in, err := read(Intake{Secret: meshSecret, Has: records(1, 3)}, slices.Concat(pieces(t, 0, 1)...))
	s := store.New()
	for _, chunk := range in.Parcel.Chunks {
		err = errors.Join(err, s.Import(chunk))
	}
	if p := in.Parcel; err != nil || in.Manifest.Node != "clinic-0" || len(p.Chunks) != 2 || s.Stats().History != 3 ||
		!slices.Equal(p.Requires, records(1, 3)) || !slices.Equal(p.Gives, records(4, 6)) {
		t.Errorf("got %+v, %+v and %v", p, s.Stats(), err)
	}
}

func TestAFileHidesItsContent(t *testing.T) {
	for _, text := range []string{"beds", "patient", "clinic"} {
		if bytes.Contains(slices.Concat(pieces(t, 0, 1)...), []byte(text)) {
			t.Errorf("it shows %q", text)
		}
	}
}

func TestAFileThatIsCutOrChangedAnywhereIsRefused(t *testing.T) {
	file := slices.Concat(pieces(t, 0, 1)...)
	for i := range file {
		if _, err := read(Intake{Secret: meshSecret}, file[:i]); err != ErrCut {
			t.Fatalf("cut at %d: %v", i, err)
		}
		for bit := range 8 {
			changed := bytes.Clone(file)
			changed[i] ^= 1 << bit
			if _, err := read(Intake{Secret: meshSecret}, changed); !slices.Contains([]error{ErrOtherKind, ErrDamaged, ErrCut}, err) {
				t.Fatalf("bit %d of byte %d: %v", bit, i, err)
			}
		}
	}
}

func TestARefusalNamesItsCause(t *testing.T) {
	p, other, own := pieces(t, 0, 1), pieces(t, 1, 1), Intake{Secret: meshSecret}
	laterHeader := withSum(bytes.Replace(p[0][:headerSize-4], []byte(magic), []byte(family+"2\n"), 1))
	for name, c := range map[string]struct {
		intake Intake
		pieces [][]byte
		want   error
	}{
		"the old secret":      {Intake{Secret: []byte("new"), OldSecret: meshSecret}, p, nil},
		"another secret":      {Intake{Secret: []byte("new")}, p, ErrForeign},
		"a spreadsheet":       {own, [][]byte{[]byte("key,value\n")}, ErrOtherKind},
		"a later level":       {own, pieces(t, 0, 2), ErrLater},
		"a later format":      {own, [][]byte{laterHeader}, ErrLater},
		"chunks out of order": {own, [][]byte{p[0], p[2], p[1], p[3]}, ErrDamaged},
		"a chunk of another":  {own, [][]byte{p[0], p[1], other[2], p[3]}, ErrDamaged},
		"two files in one":    {own, slices.Concat(p, other), ErrDamaged},
	} {
		if _, err := read(c.intake, slices.Concat(c.pieces...)); err != c.want {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
