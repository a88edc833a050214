// Package level lets releases run side by side in one mesh. It says what this
// release can speak and read, and keeps the mesh's feature level: the newest
// kind of data that any node may write. docs/upgrading.md has the rules.
package level

import (
	"fmt"
	"strings"

	"atoll/internal/data/wire"
)

// A Level is a set of record formats and of messages that cross several links.
// Each includes those below it. A mesh from release 0.3 or earlier has level 0.
type Level uint8

// A Feature may be used once the mesh has its level. This release has none that waits, since it links to no earlier one.
type Feature struct {
	Name  string
	Level Level
}

// A Release is what one build of the program can speak and read.
type Release struct {
	OldestWire, NewestWire uint8
	// Needs is the level that a program must read to open any folder that this one has run on.
	Needs Level
	Reads Level
}

// This is the running program.
var This = Release{OldestWire: 9, NewestWire: 9, Needs: 4, Reads: 4}

// Wire returns the newest wire version that two releases share.
func (r Release) Wire(other Release) (version uint8, ok bool) {
	version = min(r.NewestWire, other.NewestWire)
	return version, version >= max(r.OldestWire, other.OldestWire)
}

func readLevel(r *wire.Reader) Level { return Level(r.Byte()) }

// A State is one node's knowledge of the level. It is immutable.
type State struct {
	Mesh Level
	// Bound is the level that a program must read to open this node's folder.
	Bound Level
	Reads Level
	// Older lists the known nodes that are not known to read all that this one does.
	Older []string
	// Unbound lists, once there are none of those, the nodes that have yet to confirm the rise.
	Unbound []string
}

// mostNamed keeps a refusal to one line. The status lists all.
const mostNamed = 12

// Refusal is the error for a command that needs f, with its prefix, or "" if the mesh has that level.
func (s *State) Refusal(f Feature) string {
	if s.Mesh >= f.Level {
		return ""
	}
	lack := fmt.Sprintf("%s needs feature level %d, and the mesh has %d", f.Name, f.Level, s.Mesh)
	switch {
	case len(s.Older) > 0:
		return fmt.Sprintf("ERR %s; upgrade or forget these nodes: %s", lack, Some(s.Older))
	case len(s.Unbound) > 0:
		return fmt.Sprintf("TRYAGAIN %s; it rises once these nodes are in touch: %s", lack, Some(s.Unbound))
	}
	return fmt.Sprintf("TRYAGAIN %s as far as this node knows; it has yet to hear from its island", lack)
}

// Some names the first few of the nodes that hold something up.
func Some(ids []string) string {
	if more := len(ids) - mostNamed; more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(ids[:mostNamed], ", "), more)
	}
	return strings.Join(ids, ", ")
}
