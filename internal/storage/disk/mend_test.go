package disk_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
)

const headBytes = 20

// unsealed is a log in format 6 of two frames that has lost its seal. The last, at log[start:end], holds data.
func unsealed(data []byte) (log, before []byte, start, end int) {
	first := []byte("first")
	before, log = folderOn(nil).Format6Log(first), folderOn(nil).Format6Log(first, data)
	start, end = bytes.Index(log, first)+len(first), bytes.LastIndex(log, data)+len(data)
	clear(log[end:])
	return log, before, start, end
}

// readLast reports whether such a log gives its last entry, which must then be exact.
func readLast(t *testing.T, log, data []byte) (bool, error) {
	var found [][]byte
	err := folderOn(put(t, logName, log)).ReadLog(1, func(e disk.Entry) error {
		found = append(found, bytes.Clone(e.Data))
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
		log, _, start, end := unsealed(data)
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
		log, before, start, end := unsealed(data)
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
	log, _, start, _ := unsealed(data)
	log[start+headBytes] ^= 2
	if found, err := readLast(t, log, data); found || !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("found %v, %v", found, err)
	}
}

// A whole sector is lost, and the CRC then points at one of its own bits.
func TestATearThatLooksLikeOneFlipIsNotReplayed(t *testing.T) {
	data := entry(7, 1500).Data
	_, _, _, end := unsealed(data)
	sector := data[512-(end-len(data)):][:512]
	clear(sector)
	sector[0] = 1
	copy(sector[100:], []byte{0xf1, 0x76, 0xec, 0x05, 0x01}) // the CRC's polynomial, which it cannot see
	log, _, _, _ := unsealed(data)
	clear(log[512:1024])
	if found, err := readLast(t, log, data); found || err != nil {
		t.Fatalf("found %v, %v", found, err)
	}
}

// The head of the torn frame proves that the one before it was synced.
func TestABlankedFrameBeforeATornOneIsDamage(t *testing.T) {
	data := entry(7, 600).Data
	log, _, start, end := unsealed(data)
	clear(log[start-len("first") : start])
	clear(log[end-200:])
	err := folderOn(put(t, logName, log)).ReadLog(1, func(disk.Entry) error { return nil })
	if !errors.Is(err, disk.ErrDamaged) {
		t.Fatal(err)
	}
}

// randomData may end in a zero, as a counter's entry does.
func randomData(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(1 + random.IntN(255))
	}
	data[size-1] *= byte(random.IntN(2))
	return data
}

func TestWideDamageToALastUnsealedFrameIsReported(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		data := randomData(random, 20+random.IntN(1500))
		log, _, start, end := unsealed(data)
		at := start + random.IntN(end-start-1)
		size := []int{2, 16, 512}[random.IntN(3)]
		for i := at; i < at+size; i++ {
			for was := log[i]; log[i] == was || log[i] == 0; {
				log[i] = byte(random.Uint32())
			}
		}
		if found, err := readLast(t, log, data); found || !errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("%d bytes at %d of %d: found %v, %v", size, at-start, end-start, found, err)
		}
	}
}

// The frames start at every place in a piece that can tear. A false alarm on every keeper would leave a mesh with no whole copy.
func TestNoTearIsReportedAndNoFlipIsLost(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for first := range 64 {
		fs := memfs.New(uint64(first))
		w, err := folderOn(fs).CreateLog(1)
		must(t, err)
		must(t, w.Append([]disk.Entry{entry(1, first)}))
		data := randomData(random, 8+random.IntN(300))
		fs.CrashAt(3) // at the sync
		_ = w.Append([]disk.Entry{{Data: data}})
		log := fs.Bytes(logName)
		for range 200 {
			if _, err := readLast(t, fs.Crash().Bytes(logName), data); err != nil {
				t.Fatalf("after an entry of %d bytes: %v", first, err)
			}
		}
		at := bytes.LastIndex(log, data)
		for bit := (at - headBytes - 3) * 8; bit < (at+1)*8; bit++ {
			log[bit/8] ^= 1 << (bit % 8)
			if found, err := readLast(t, log, data); !found || err != nil {
				t.Fatalf("after an entry of %d bytes, bit %d: found %v, %v", first, bit, found, err)
			}
			log[bit/8] ^= 1 << (bit % 8)
		}
	}
}
