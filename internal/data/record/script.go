package record

import "bytes"

// A script is a Declare for each of its keys, or a Read if it may not write, and then one op of the kind Script.
// So all that goes by a request's keys treats it as a conditional write of each. See journal/decisions/scripts.md.

// ScriptNameBytes is the length of the name with which a Script's Value starts.
const ScriptNameBytes = 40

// SameScript reports whether op runs the source that another Script does. In a request only the first such op brings it.
func (op *Op) SameScript(other *Op) bool {
	return op.Kind == Script && bytes.HasPrefix(op.Value, other.ScriptName())
}

// ScriptName is for an op of the kind Script.
func (op *Op) ScriptName() []byte { return op.Value[:min(len(op.Value), ScriptNameBytes)] }
