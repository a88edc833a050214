package disk

import "atoll/internal/data/wire"

// Format6Log is the bytes of a log with one entry in each frame, as it was before guards and filler. Its end has a seal.
func (f Folder) Format6Log(data ...[]byte) []byte {
	const size = 8 << 10
	name := Name{Log, 1}.String()
	log := f.identity(beginFrame(nil), 6, name)
	finishFrame(log, 0, 0, size)
	add := func(frame []byte) {
		finishFrame(frame, f.salt(name), int64(len(log)), size)
		log = append(log, frame...)
	}
	for _, d := range data {
		add(wire.AppendList(beginFrame(nil), []Entry{{Data: d}}, Entry.append))
	}
	add(beginFrame(nil))
	return append(log, make([]byte, size-len(log))...)
}
