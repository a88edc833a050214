package disk_test

import (
	"bytes"
	"errors"
	"testing"

	"atoll/internal/disk"
	"atoll/internal/sim/memfs"
)

const headBytes = 20

// unsealed is a log of two frames that has lost its seal. The last, at log[start:end], holds data.
func unsealed(t *testing.T, data []byte) (log, before []byte, start, end int) {
	fs := memfs.New(1)
	w, err := folderOn(fs).CreateLog(1)
	must(t, err)
	first := []byte("first")
	must(t, w.Append([]disk.Entry{{Data: first}}))
	before = bytes.Clone(fs.Bytes(logName))
	must(t, w.Append([]disk.Entry{{Data: data}}))
	log = bytes.Clone(fs.Bytes(logName))
	start, end = bytes.Index(log, first)+len(first), bytes.LastIndex(log, data)+len(data)
	clear(log[end:])
	return log, before, start, end
}

// readLast reports whether such a log gives its last entry, which must then be exact.
func readLast(t *testing.T, log, data []byte) (bool, error) {
	var found [][]byte
	err := folderOn(put(t, logName, log)).ReadLog(1, func(e disk.Entry) error {
		found = append(found, e.Data)
		return nil
	})
	if len(found) == 0 || len(found) > 2 || len(found) == 2 && !bytes.Equal(found[1], data) {
		t.Fatalf("read %v, %v", found, err)
	}
	return len(found) == 2, err
}

func TestEveryFlipInALastUnsealedFrameIsMended(t *testing.T) {
	for _, size := range []int{30, 600} {
		data := entry(1, size).Data
		log, _, start, end := unsealed(t, data)
		for bit := start * 8; bit < end*8; bit++ {
			log[bit/8] ^= 1 << (bit % 8)
			if found, err := readLast(t, log, data); !found || err != nil {
				t.Fatalf("size %d, bit %d: found %v, %v", size, bit-start*8, found, err)
			}
			log[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestEveryTornPrefixIsNoError(t *testing.T) {
	sparse := append(append(make([]byte, 1100), 1), make([]byte, 1100)...)
	for _, data := range [][]byte{entry(1, 30).Data, entry(7, 1200).Data, sparse} {
		log, before, start, end := unsealed(t, data)
		for at := start; at < end; at++ {
			for _, rest := range [][]byte{before[at:], make([]byte, len(log)-at)} {
				if _, err := readLast(t, append(log[:at:at], rest...), data); err != nil {
					t.Fatalf("size %d, torn at %d: %v", len(data), at-start, err)
				}
			}
		}
	}
}

func TestAFlipBesideABlankSectorIsReportedAndNotMended(t *testing.T) {
	data := append(make([]byte, 1100), "end"...)
	log, _, start, _ := unsealed(t, data)
	log[start+headBytes] ^= 2
	if found, err := readLast(t, log, data); found || !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("found %v, %v", found, err)
	}
}
