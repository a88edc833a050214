package record

// A clock that a merge has dropped can leave stamps days ahead. No write is stamped below the one that it replaces, so all writes
// of such a key would have one stamp, and time would not decide a split. They are stamped on a slow line instead, which rises
// with the clock and meets it at the end of the old stamp's band, or of the next. Islands that share a stamp find the same line.
// See journal/bugs/fast-clock-decided-later-splits.md.
const (
	slowness = 1 << 10 // the line rises by one for so many milliseconds
	bandSize = 1 << 20 // so it stays in its band for 12 days, which is more than a guessed clock can jump

	farAhead  = 120_000 // no floor, and no host's skew, puts a stamp that far ahead
	lineSlack = 128     // by how much those, and the steps of new logs, can put one above its line
)

// StampOver is that of a write at some time, which replaces one with an old stamp. The write is still raised to that, if it is greater.
func StampOver(old, time int64) int64 {
	if old-time <= farAhead {
		return time
	}
	line := func(end int64) int64 { return end - (end-time)/slowness }
	end := ((old-lineSlack)/bandSize + 1) * bandSize
	if old > line(end)+lineSlack {
		end += bandSize
	}
	return line(end)
}
