package check

import (
	"bytes"
	"compress/flate"
	"slices"
	"testing"
)

func TestValuesNameTheirWrite(t *testing.T) {
	for _, id := range []Value{Preload, FirstID, 12345, MaxID} {
		for _, size := range []int{8, 9, 16, 35, 300} {
			v := AppendValue([]byte("x"), 7, id, size)[1:]
			if got := ParseValue(7, v); got != id || len(v) != size {
				t.Errorf("ID %d in %d bytes: got %d in %d", id, size, got, len(v))
			}
			if ParseValue(8, v) != Garbled || ParseValue(7, v[:size-1]) != Garbled {
				t.Errorf("ID %d in %d bytes passes for another key, or cut short", id, size)
			}
			for i := range v {
				flipped := slices.Clone(v)
				flipped[i] ^= 1
				if ParseValue(7, flipped) != Garbled {
					t.Errorf("ID %d in %d bytes passes with byte %d changed", id, size, i)
				}
			}
		}
	}
}

func TestValuesDoNotCompress(t *testing.T) {
	var all []byte
	for id := range Value(10_000) {
		all = AppendValue(all, uint32(id%10), FirstID+id, 8+int(id%30))
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	w.Write(all)
	w.Close()
	if packed.Len() < len(all)*99/100 {
		t.Errorf("%d bytes compress to %d", len(all), packed.Len())
	}
}

func FuzzParseValue(f *testing.F) {
	f.Add(uint32(1), AppendValue(nil, 1, 2, 20))
	f.Add(uint32(1), []byte("-5"))
	f.Fuzz(func(t *testing.T, key uint32, reply []byte) {
		if id := ParseValue(key, reply); id != Garbled && !bytes.Equal(reply, AppendValue(nil, key, id, len(reply))) {
			t.Errorf("%x passes for write %d", reply, id)
		}
		if n := ParseCounter(reply); n != Garbled && n <= 0 {
			t.Errorf("%q passes for %d", reply, n)
		}
	})
}
