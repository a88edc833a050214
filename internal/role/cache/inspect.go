package cache

import "atoll/internal/data/record"

// Remembered is the state behind the last answer for a key, while the Front still has it.
// It lets the simulator judge an answer by its records. Only the loop may call it.
func (f *Front) Remembered(key []byte) (record.State, bool) {
	state, _, ok := f.served.get(key)
	return state, ok
}
