package load

import (
	"encoding/binary"
	"errors"
)

// MarshalBinary lists each wait that occurred, with its count.
func (w Waits) MarshalBinary() (data []byte, err error) {
	for _, bar := range w.histogram().Distribution() {
		if bar.Count > 0 {
			data = binary.AppendVarint(binary.AppendVarint(data, bar.From), bar.Count)
		}
	}
	return data, nil
}

// UnmarshalBinary adds the waits from MarshalBinary.
func (w *Waits) UnmarshalBinary(data []byte) error {
	for len(data) > 0 {
		wait, n := binary.Varint(data)
		count, m := binary.Varint(data[max(n, 0):])
		if n <= 0 || m <= 0 || wait < 0 || count < 0 || w.histogram().RecordValues(wait, count) != nil {
			return errors.New("a record of waits is damaged")
		}
		data = data[n+m:]
	}
	return nil
}
