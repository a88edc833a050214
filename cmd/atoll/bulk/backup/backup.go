// Package backup is the format of a backup file. It owes nothing to the format
// of a data folder, so a backup outlasts changes to that.
//
//	file   = "atoll backup " version "\n", then zstd of: record… end
//	record = length[4] and one of
//	         'v' key value
//	         't' key deadline value, since version 2
//	         's' key count (site units)…, likewise
//	         'm' key type member deadline value, likewise; the deadline is its key's, or 0
//	         'u' name rules, likewise
//	         'l' empty-key seconds, first of all, in version 3 only: by how much the mesh clock was slow
//	         'c' key version time node exists value
//	end    = a length of 0, then the SHA-256 of all before it in the stream
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"atoll/client"
	"atoll/internal/api/sheet"
	"atoll/internal/data/wire"
)

const (
	magic                  = "atoll backup "
	version, oldestVersion = 3, 1

	kindValue    = 'v'
	kindTimed    = 't'
	kindStock    = 's'
	kindMember   = 'm'
	kindUser     = 'u'
	kindConflict = 'c'
	kindLag      = 'l'

	maxRecordBytes = 1 << 18 // a conflict's version may spell out a member of 64 KiB
	bufferBytes    = 1 << 16
)

// ErrDamaged is what Read returns for a backup that is not whole.
var ErrDamaged = errors.New("the backup is damaged or cut short")

// A Record is a key's value, one of its members, one entry of its conflict history, or a user.
// The first may instead have only a Lag.
type Record struct {
	Key, Value string
	ExpiresAt  time.Time        // of the value, if it has a deadline
	Shares     map[string]int64 // each site's units, if the key is a stock; Value is then unused
	Member     sheet.Member
	User       bool             // the key is a user's name, and the value its rules
	Conflict   *client.Conflict // if set, Value is unused
	Lag        time.Duration    // of the mesh clock, by which the deadlines go, behind most wall clocks
}

// A Writer writes a backup, which is whole only after Close.
type Writer struct {
	packer *zstd.Encoder
	sum    hash.Hash
	out    *bufio.Writer // to both of those
	buf    []byte
}

// NewWriter starts a backup. One with no lag has version 2, which the last release reads too.
func NewWriter(file io.Writer, lag time.Duration) (*Writer, error) {
	needed := version
	if lag == 0 {
		needed = 2
	}
	if _, err := fmt.Fprintf(file, "%s%d\n", magic, needed); err != nil {
		return nil, err
	}
	packer, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	sum := sha256.New()
	w := &Writer{packer: packer, sum: sum, out: bufio.NewWriterSize(io.MultiWriter(packer, sum), bufferBytes)}
	if err == nil && lag != 0 {
		err = w.frame(wire.AppendInt(wire.AppendBytes([]byte{0, 0, 0, 0, kindLag}, ""), int64(lag/time.Second)))
	}
	return w, err
}

// Write adds a record.
func (w *Writer) Write(r Record) error {
	b, value := wire.AppendBytes(append(w.buf[:0], 0, 0, 0, 0, kindValue), r.Key), r.Value
	if c := r.Conflict; c != nil {
		b[4], value = kindConflict, c.Value
		b = wire.AppendBool(wire.AppendBytes(wire.AppendInt(wire.AppendBytes(b, c.Version), c.Time.UnixMilli()), c.Node), c.Exists)
	} else if r.Member.Type != "" {
		b[4] = kindMember
		b = wire.AppendInt(wire.AppendBytes(wire.AppendBytes(b, r.Member.Type), r.Member.Name), max(r.ExpiresAt.UnixMilli(), 0))
	} else if r.User {
		b[4] = kindUser
	} else if r.Shares != nil {
		b[4] = kindStock
	} else if !r.ExpiresAt.IsZero() {
		b[4] = kindTimed
		b = wire.AppendInt(b, r.ExpiresAt.UnixMilli())
	}
	if b[4] == kindStock {
		w.buf = wire.AppendList(b, slices.Sorted(maps.Keys(r.Shares)), func(site string, b []byte) []byte {
			return wire.AppendInt(wire.AppendBytes(b, site), r.Shares[site])
		})
	} else {
		w.buf = wire.AppendBytes(b, value)
	}
	return w.frame(w.buf)
}

// frame writes a record that starts with room for its length.
func (w *Writer) frame(b []byte) error {
	binary.LittleEndian.PutUint32(b, uint32(len(b)-4))
	_, err := w.out.Write(b)
	return err
}

// Close ends the backup, and leaves its file open.
func (w *Writer) Close() error {
	_, _ = w.out.Write(make([]byte, 4)) // Flush reports a failure
	if err := w.out.Flush(); err != nil {
		return err
	}
	_, err := w.packer.Write(w.sum.Sum(nil))
	return errors.Join(err, w.packer.Close())
}

// Read calls each for every record, until that fails. Only a nil result shows
// that the records were sound.
func Read(file io.Reader, each func(Record) error) error {
	packed := bufio.NewReaderSize(file, bufferBytes)
	if err := readVersion(packed); err != nil {
		return err
	}
	unpacker, err := zstd.NewReader(packed, zstd.WithDecoderMaxWindow(64<<20))
	if err != nil {
		return err
	}
	defer unpacker.Close()
	in, sum := bufio.NewReaderSize(unpacker, bufferBytes), sha256.New()
	for buf := make([]byte, 4+maxRecordBytes); ; {
		body, err := readFrame(in, buf)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if sum.Write(buf[:4+len(body)]); len(body) == 0 {
			break
		}
		record, err := parseRecord(body)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if err := each(record); err != nil {
			return err
		}
	}
	if rest, err := io.ReadAll(io.LimitReader(in, 2*sha256.Size)); err != nil || !bytes.Equal(rest, sum.Sum(nil)) {
		return fmt.Errorf("%w: its checksum is wrong", ErrDamaged)
	}
	return nil
}

func readVersion(in *bufio.Reader) error {
	line, err := in.ReadSlice('\n')
	if err != nil && err != io.EOF && err != bufio.ErrBufferFull {
		return err
	}
	number, ok := strings.CutPrefix(string(line), magic)
	switch got, err := strconv.Atoi(strings.TrimSuffix(number, "\n")); {
	case !ok:
		return errors.New(`this is not a file from "atoll backup"; for CSV or JSON Lines, use "atoll import", and for a carried file "atoll carry in"`)
	case err != nil:
		return ErrDamaged
	case got < oldestVersion || got > version:
		return fmt.Errorf("the backup has format version %d, and this program reads %d to %d", got, oldestVersion, version)
	}
	return nil
}

// readFrame reads a length and its body into buf.
func readFrame(in io.Reader, buf []byte) (body []byte, err error) {
	if _, err := io.ReadFull(in, buf[:4]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(buf)
	if size > maxRecordBytes {
		return nil, wire.ErrMalformed
	}
	_, err = io.ReadFull(in, buf[4:4+size])
	return buf[4 : 4+size], err
}

func parseRecord(body []byte) (Record, error) {
	r := wire.NewReader(body)
	kind, record := r.Byte(), Record{Key: r.Text()}
	switch kind {
	case kindValue:
		record.Value = r.Text()
	case kindStock:
		record.Shares = map[string]int64{}
		for range r.Count() {
			site := r.Text()
			record.Shares[site] = r.Int()
		}
	case kindLag:
		record.Lag = time.Duration(r.Int()) * time.Second
	case kindUser:
		record.Value, record.User = r.Text(), true
	case kindTimed:
		record.ExpiresAt, record.Value = time.UnixMilli(r.Int()).UTC(), r.Text()
	case kindMember:
		record.Member = sheet.Member{Type: r.Text(), Name: r.Text()}
		if deadline := r.Int(); deadline != 0 {
			record.ExpiresAt = time.UnixMilli(deadline).UTC()
		}
		record.Value = r.Text()
	case kindConflict:
		record.Conflict = &client.Conflict{Version: r.Text(), Time: time.UnixMilli(r.Int()).UTC(), Node: r.Text(), Exists: r.Bool(), Value: r.Text()}
	default:
		r.Fail()
	}
	return record, r.Done()
}
