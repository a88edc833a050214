package record

// IsSimpleFork reports whether Value and Shows take their short way.
func (s State) IsSimpleFork() bool { return s.simpleTop() != nil }

// ByWinner is Value and Shows without it.
func (s State) ByWinner() (value []byte, ok, shows bool) {
	value, ok = s.winner().value(nil)
	return value, ok, s.winner().exists() || len(s.Losing()) > 0
}
