package check

import (
	"encoding/binary"
	"errors"
	"math"
	"time"
)

// grain is how finely an encoded session keeps times. Starts round down and
// ends round up, so each operation still lies within its span.
const grain = time.Microsecond

var errEncoding = errors.New("a session's record is damaged")

// MarshalBinary packs a session into about 12 bytes an operation.
func (s *Session) MarshalBinary() ([]byte, error) {
	var data []byte
	put := func(numbers ...int64) {
		for _, n := range numbers {
			data = binary.AppendVarint(data, n)
		}
	}
	put(int64(s.Len()))
	var lastStart, lastNode int64
	receipts := s.receipts
	for i := range s.Len() {
		op := s.at(i)
		start, end := int64(op.Start/grain), int64((op.End+grain-1)/grain)
		head := int64(op.Kind)<<3 | int64(op.Outcome)<<1
		witnessed := len(receipts) > 0 && int(receipts[0].index) == i
		put(head|int64(bit(witnessed)), start-lastStart, end-start, int64(op.Node)-lastNode, int64(op.Key), int64(op.Value))
		lastStart, lastNode = start, int64(op.Node)
		if op.Kind != Get {
			put(start-int64(op.Due/grain), int64(op.Arg))
		}
		if witnessed {
			for _, text := range []string{receipts[0].epoch, receipts[0].host, receipts[0].standby} {
				put(int64(len(text)))
				data = append(data, text...)
			}
		}
		for len(receipts) > 0 && int(receipts[0].index) == i {
			receipts = receipts[1:]
		}
	}
	return data, nil
}

// UnmarshalBinary replaces a session with one from MarshalBinary.
func (s *Session) UnmarshalBinary(data []byte) error {
	*s = Session{}
	damaged := false
	number := func() int64 {
		n, size := binary.Varint(data)
		damaged = damaged || size <= 0
		data = data[max(size, 0):]
		return n
	}
	text := func() string {
		size := number()
		if damaged = damaged || size < 0 || size > int64(len(data)); damaged {
			return ""
		}
		text := string(data[:size])
		data = data[size:]
		return text
	}
	var start, node int64
	for count := number(); count > 0 && !damaged; count-- {
		head := number()
		start += number()
		op := Op{Kind: Kind(head >> 3), Outcome: Outcome(head >> 1 & 3), Start: time.Duration(start) * grain}
		op.End = op.Start + time.Duration(number())*grain
		node += number()
		key := number()
		damaged = damaged || uint64(node) > math.MaxUint16 || uint64(key) > math.MaxUint32
		op.Node, op.Key, op.Value = uint16(node), uint32(key), Value(number())
		if op.Kind != Get {
			op.Due = op.Start - time.Duration(number())*grain
			op.Arg = Value(number())
		}
		if s.Add(op); head&1 == 1 {
			s.AddReceipt(text(), text(), text())
		}
	}
	if damaged || len(data) > 0 {
		return errEncoding
	}
	return nil
}
