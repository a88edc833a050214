package server

import (
	"atoll/internal/data/record"
	"atoll/internal/island/fresh"
	"atoll/internal/storage/store"
)

// barred reports whether k would miss a write that a slow merge has yet to bring.
func (k *call) barred(gate *fresh.Gate, s *store.Store) bool {
	return gate != nil && k.is(read) && ((k.query != nil || k.cmd.whole) && len(gate.Late()) > 0 || gate.Bars(s, k.cmd.keysOf(k.args), k.cmd.history != nil))
}

// A judged store shows each key of a read to a Tear, at the instant of the read.
type judged struct {
	*store.Store
	tear *fresh.Tear
}

func (j judged) GetMany(keys [][]byte, each func(value []byte, ok bool)) {
	j.GetInfos(keys, func(info store.Info) { each(info.Text()) })
}

func (j judged) GetInfos(keys [][]byte, each func(store.Info)) {
	j.GetStates(keys, func(key []byte, state record.State) {
		j.tear.Add(key, state)
		value, ok := state.Value(nil)
		each(store.Info{Value: value, Exists: ok, Type: state.Type(), Deadline: state.Deadline()})
	})
}
