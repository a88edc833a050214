package stream

// UnaddedEntry gives the row of a packed XADD that will not run, for its stream's history. Its ID is the first of a run of its own.
func UnaddedEntry(key, packed []byte, now int64, random uint64) (name string, fields []byte) {
	add := readAdd(&arguments{rest: Unpack(packed)[2:], name: "xadd"})
	id := beforeRun(newTag(random, key)).numbered(1)
	id.ms = uint64(min(max(now, 1), maxTime))
	return id.name(), add.fields
}
