package disk_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/storage/disk"
	"atoll/test/sim/memfs"
	"atoll/test/testpace"
)

const logName = "log-0000000001"

var (
	parcelName = disk.Name{Kind: disk.Parcel, Number: 1}
	someClaim  = disk.Claim{Gives: frontier.Of(frontier.Range{Origin: 7, First: 1, Last: 9})}
)

func folderOn(fs disk.FS) disk.Folder { return disk.Folder{FS: fs, Mesh: "mesh", Node: "node"} }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// entry is n repeated, so that it names itself.
func entry(n, size int) disk.Entry {
	return disk.Entry{Tail: n%2 == 0, Data: bytes.Repeat([]byte{byte(n)}, size)}
}

// writeLog appends entries 1 to count, and returns how many were synced.
func writeLog(fs disk.FS, count, size int) (synced int) {
	w, err := folderOn(fs).CreateLog(1)
	if err != nil {
		return 0
	}
	defer w.Close()
	for synced < count && w.Append([]disk.Entry{entry(synced+1, size)}) == nil {
		synced++
	}
	return synced
}

func readLog(t *testing.T, fs disk.FS, size int) (found []int, err error) {
	err = folderOn(fs).ReadLog(1, func(e disk.Entry) error {
		n := int(e.Data[0])
		if want := entry(n, size); e.Tail != want.Tail || !bytes.Equal(e.Data, want.Data) {
			t.Fatalf("read an entry that was not written: %v", e)
		}
		found = append(found, n)
		return nil
	})
	return found, err
}

func writeParcel(fs disk.FS, chunks ...[]byte) error { return writeParcelIn(folderOn(fs), chunks...) }

func writeParcelIn(folder disk.Folder, chunks ...[]byte) error {
	_, err := folder.WriteParcel(parcelName, someClaim, func(emit func([]byte) error) (frontier.Frontier, error) {
		for _, chunk := range chunks {
			if err := emit(chunk); err != nil {
				return nil, err
			}
		}
		return someClaim.Gives, nil
	})
	return err
}

func readParcel(fs disk.FS) (file disk.ParcelFile, chunks [][]byte, err error) {
	file, err = folderOn(fs).ReadParcel(parcelName, func(disk.Claim) bool { return true }, func(chunk []byte) error {
		chunks = append(chunks, bytes.Clone(chunk))
		return nil
	})
	return file, chunks, err
}

func TestTornLogIsNotDamaged(t *testing.T) {
	for _, size := range []int{10, 700, 9000} {
		for op := 14; op < 60; op++ { // the log exists after thirteen
			fs := memfs.New(uint64(op))
			fs.CrashAt(op)
			synced := writeLog(fs, 20, size)
			for range 8 {
				found, err := readLog(t, fs.Crash(), size)
				if err != nil || len(found) < synced || len(found) > synced+1 {
					t.Fatalf("size %d, crash at %d: synced %d, found %v, %v", size, op, synced, found, err)
				}
			}
		}
	}
}

// inFrame reports whether a byte of a sound log is in its header, or in a frame with entries.
func inFrame(log []byte, at int) bool {
	for start := 0; start <= at; {
		length := int(binary.LittleEndian.Uint32(log[start:]))
		end := start + headBytes + length
		if length == 0 || at < end {
			return length > 0
		}
		start = max(disk.GuardsEnd, (end+8+63)/64*64)
	}
	return false
}

func TestEveryFlipInALogIsNoticedAndCostsOneFrame(t *testing.T) {
	whole := memfs.New(1)
	writeLog(whole, 5, 30)
	end := bytes.LastIndex(whole.Bytes(logName), entry(5, 30).Data) + 30
	for at := range end + 120 {
		if at > 100 && at < disk.GuardsEnd && at%61 != 0 {
			continue
		}
		fs := whole.Clone()
		must(t, fs.FlipBit(logName, uint64(at*8+at%8)))
		found, err := readLog(t, fs, 30)
		if inFrame(whole.Bytes(logName), at) && !errors.Is(err, disk.ErrDamaged) || at >= end+72 && err != nil || len(found) < 4 || err == nil && len(found) < 5 {
			t.Fatalf("flip in byte %d of %d: found %v, %v", at, end, found, err)
		}
	}
}

func TestEveryCutThatLosesAnEntryIsNoticed(t *testing.T) {
	whole := memfs.New(1)
	writeLog(whole, 40, 300)
	for at := int64(0); at < whole.Used(); at += 37 {
		fs := whole.Clone()
		must(t, fs.Truncate(logName, at))
		if found, err := readLog(t, fs, 300); len(found) < 40 && !errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("cut at %d: found %d, %v", at, len(found), err)
		}
	}
}

func TestACutIsNoticedInAFrameThatOutgrewTheRoomAhead(t *testing.T) {
	testpace.Long(t)
	for _, size := range []int{4040, 5000} { // the first leaves no room for the next head
		whole := memfs.New(1)
		writeLog(whole, 3, size)
		for at := int64(disk.GuardsEnd); at < whole.Used(); at++ {
			fs := whole.Clone()
			must(t, fs.Truncate(logName, at))
			if found, err := readLog(t, fs, size); len(found) < 3 && !errors.Is(err, disk.ErrDamaged) {
				t.Fatalf("entries of %d bytes, cut at %d: found %d, %v", size, at, len(found), err)
			}
		}
	}
}

func TestLogTakesNothingAfterAFailedSync(t *testing.T) {
	fs := memfs.New(1)
	w, err := folderOn(fs).CreateLog(1)
	must(t, err)
	for _, fail := range []bool{true, false} {
		if fs.FailSyncs(fail); w.Append([]disk.Entry{entry(1, 1)}) == nil {
			t.Fatal("Append succeeded")
		}
	}
}

func TestAnyHarmToAParcelIsNoticed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow, and runs in one goroutine")
	}
	whole := memfs.New(1)
	must(t, writeParcel(whole, []byte("one"), []byte("two")))
	for at := range whole.Used() {
		flipped, cut := whole.Clone(), whole.Clone()
		must(t, flipped.FlipBit(parcelName.String(), uint64(at*8+at%8)))
		must(t, cut.Truncate(parcelName.String(), at))
		for _, fs := range []disk.FS{flipped, cut} {
			p, chunks, err := readParcel(fs)
			if mended := err == nil && p.Mended && fmt.Sprintf("%s", chunks) == "[one two]"; !mended && !errors.Is(err, disk.ErrDamaged) {
				t.Fatalf("byte %d: %v, and the chunks %q", at, err, chunks)
			}
		}
	}
}

func put(t testing.TB, name string, data []byte) disk.FS {
	fs := memfs.New(1)
	file, err := fs.Create(name)
	must(t, err)
	_, err = file.WriteAt(data, 0)
	must(t, err)
	return fs
}

// firstFrame is the opening of a file, built from docs/internals/storage.md alone.
func firstFrame(payload []byte) []byte {
	le, table := binary.LittleEndian, crc32.MakeTable(crc32.Castagnoli)
	head := le.AppendUint32(nil, uint32(len(payload)))
	head = le.AppendUint64(le.AppendUint32(head, crc32.Checksum(payload, table)), 0)
	return append(le.AppendUint32(head, crc32.Checksum(head, table)), payload...)
}

func TestFormatAndVersion(t *testing.T) {
	for version := range byte(11) {
		birth := ""
		if version >= 6 {
			birth = "\x00"
		}
		meta, err := folderOn(put(t, "meta", firstFrame([]byte("atoll"+string(version)+"\x04mesh\x04node\x04meta"+birth+"blob")))).ReadMeta()
		if known := version >= 3 && version <= 9; known && (err != nil || string(meta.Body) != "blob") || !known && !errors.Is(err, disk.ErrVersion) {
			t.Errorf("version %d: %q, %v", version, meta.Body, err)
		}
	}
	if _, err := folderOn(put(t, "meta", firstFrame([]byte("atoll\x0a")))).ReadMeta(); !errors.Is(err, disk.ErrVersion) {
		t.Errorf("version 10, with another layout: %v", err)
	}
}

func TestRealFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "node")
	fs, err := disk.OS(dir)
	must(t, err)
	if _, err := disk.OS(dir); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("second open: %v", err)
	}
	chunks := [][]byte{entry(1, 600<<10).Data, {}, entry(2, 600<<10).Data}
	must(t, writeParcel(fs, chunks...))
	writeLog(fs, 30, 9000)
	must(t, fs.Close())

	fs, err = disk.OS(dir)
	must(t, err)
	defer fs.Close()
	if found, err := readLog(t, fs, 9000); err != nil || len(found) != 30 {
		t.Errorf("log: %v, %v", found, err)
	}
	file, got, err := readParcel(fs)
	if err != nil || !slices.EqualFunc(got, chunks, bytes.Equal) || !slices.Equal(file.Gives, someClaim.Gives) {
		t.Errorf("parcel: %v, %d chunks, %v", file, len(got), err)
	}
	must(t, folderOn(fs).Sweep(2, 2, 0, []disk.Name{parcelName}))
	if names, _ := fs.List(); fmt.Sprint(names) != "[damaged-parcel]" {
		t.Errorf("after a sweep: %v", names)
	}
}

// FuzzFiles reads bytes as each kind of file: as they are, and with a good
// checksum, which a fuzzer would not find.
func FuzzFiles(f *testing.F) {
	fs := memfs.New(1)
	writeLog(fs, 3, 5)
	must(f, writeParcel(fs, []byte("chunk")))
	f.Add(fs.Bytes(logName)[:200])
	f.Add(fs.Bytes(parcelName.String()))
	f.Add(fs.Bytes(parcelName.String())[20:70])
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, data := range [][]byte{data, firstFrame(data)} {
			_, metaErr := folderOn(put(t, "meta", data)).ReadMeta()
			_, _, parcelErr := readParcel(put(t, parcelName.String(), data))
			logErr := folderOn(put(t, logName, data)).ReadLog(1, func(disk.Entry) error { return nil })
			for _, err := range []error{metaErr, parcelErr, logErr} {
				known := []error{nil, disk.ErrDamaged, disk.ErrVersion, disk.ErrOtherMesh, disk.ErrOtherNode}
				if !slices.ContainsFunc(known, func(k error) bool { return errors.Is(err, k) }) {
					t.Fatalf("an error with no known cause: %v", err)
				}
			}
		}
	})
}
