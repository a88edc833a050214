package store

import (
	"fmt"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestAListReadsOnlyTheRowsChangedSinceItsRecordsBegan(t *testing.T) {
	h := newHost(1)
	for i := range 1000 {
		h.write(record.Op{Key: fmt.Append(nil, "cot:", i), Value: []byte("free")})
	}
	before := h.held
	h.Mark(before)
	h.write(record.Op{Key: []byte("cot:7"), Value: []byte("taken")})
	h.Mark(h.held)

	var listed []string
	err := h.Touched(h.held, h.held.Minus(before), func() frontier.Frontier { return h.held }, func(key []byte, _ Touch) {
		listed = append(listed, string(key))
	})
	if read := h.Work().Read; err != nil || !slices.Equal(listed, []string{"cot:7"}) || read != 1 {
		t.Errorf("the list is %q, from %d rows: %v", listed, read, err)
	}
}
