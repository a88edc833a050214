package wire

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"
)

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(0), int64(0), false, []byte{})
	f.Add(uint64(math.MaxUint64), int64(math.MinInt64), true, bytes.Repeat([]byte("x"), 200))
	f.Add(uint64(128), int64(math.MaxInt64), true, []byte{0})
	f.Fuzz(func(t *testing.T, u uint64, i int64, truth bool, data []byte) {
		list := []int64{i, -1, 64}
		b := AppendBool(AppendFixed(AppendInt(AppendUint(nil, u), i), u), truth)
		b = AppendBytes(AppendBytes(b, data), string(data))
		b = AppendList(b, list, func(v int64, b []byte) []byte { return AppendInt(b, v) })
		matches := func(r *Reader) bool {
			return r.Uint() == u && r.Int() == i && r.Fixed() == u && r.Bool() == truth &&
				bytes.Equal(r.Bytes(), data) && r.Text() == string(data) && slices.Equal(ReadList(r, (*Reader).Int), list)
		}
		if r := NewReader(b); !matches(r) || r.Done() != nil {
			t.Fatalf("%x did not read back: %v", b, r.Err())
		}
		for cut := range b {
			if r := NewReader(b[:cut]); matches(r) && r.Done() == nil {
				t.Fatalf("%x read back from its first %d bytes", b, cut)
			}
		}
		if r := NewReader(append(b, 0)); !matches(r) || r.Err() != nil || r.Done() == nil {
			t.Fatal("only Done should mind a byte left over")
		}
	})
}

func TestBadInputFailsForGood(t *testing.T) {
	for name, c := range map[string]struct {
		data []byte
		read func(*Reader)
	}{
		"varint past 64 bits": {append(bytes.Repeat([]byte{0xff}, 10), 1, 1), func(r *Reader) { r.Uint() }},
		"length past the end": {[]byte{3, 1, 1}, func(r *Reader) { r.Bytes() }},
		"huge list":           {append(AppendUint(nil, 1<<60), 1), func(r *Reader) { ReadList(r, (*Reader).Byte) }},
		"negative take":       {[]byte{1}, func(r *Reader) { r.Take(-1) }},
		"short word":          {[]byte{1, 1, 1, 1, 1, 1, 1}, func(r *Reader) { r.Fixed() }},
		"the caller's check":  {[]byte{1}, (*Reader).Fail},
	} {
		r := NewReader(c.data)
		c.read(r)
		if r.Len() != 0 || r.Byte() != 0 || r.Uint() != 0 || !errors.Is(r.Err(), ErrMalformed) {
			t.Errorf("%s: the reader carried on", name)
		}
	}
}

func TestAppendingToAResultSparesTheInput(t *testing.T) {
	r := NewReader([]byte{1, 2, 3})
	if grown := append(r.Take(1), 9); !bytes.Equal(r.Rest(), []byte{2, 3}) {
		t.Fatalf("appending to get %v changed the unread bytes", grown)
	}
}

// FuzzReader makes any sequence of reads on any bytes.
func FuzzReader(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 4}, []byte("\x81\x01abcdefgh\x02ab\x01\x00z"))
	reads := []func(*Reader){
		func(r *Reader) { r.Int() },
		func(r *Reader) { r.Fixed() },
		func(r *Reader) { r.Text() },
		func(r *Reader) { ReadList(r, (*Reader).Bytes) },
		func(r *Reader) { r.Bool() },
	}
	f.Fuzz(func(t *testing.T, script, data []byte) {
		r := NewReader(data)
		for _, step := range script {
			before := r.Len()
			reads[int(step)%len(reads)](r)
			if r.Err() == nil && r.Len() >= before || r.Err() != nil && r.Len() > 0 {
				t.Fatalf("read %d went from %d bytes to %d with error %v", step, before, r.Len(), r.Err())
			}
		}
	})
}
