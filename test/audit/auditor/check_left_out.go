package auditor

import (
	"slices"
	"strings"
)

// leftOutMark is in the version of a value that was never written.
const leftOutMark = "-fffffffffffffffe-"

// leftOut checks the values that a node has listed in place of running their writes: each one's client had closed with no reply.
// They have lost to no write, so it then takes them out of the history that the other checks judge.
func (c *checker) leftOut(k *key) {
	end, ok := c.Final[k.name]
	if !ok {
		return
	}
	end.History = slices.DeleteFunc(slices.Clone(end.History), func(l loser) bool {
		if !strings.Contains(l.Version, leftOutMark) {
			return false
		}
		closed := slices.ContainsFunc(k.ops, func(o *op) bool { return o.write() && o.Arg == l.Value && o.Status == lost })
		c.expect("history", closed, k.name, "lists a value as left out, though its client had not closed:", l)
		return closed
	})
	c.Final[k.name] = end
}
