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

// A Feature may be used once the mesh has its level.
type Feature struct {
	Name  string
	Level Level
}

// The features that wait for a level.
var (
	Expiry      = Feature{"expiry", 1}
	Users       = Feature{"a change of users", 1}
	Freeing     = Feature{"freeing deleted keys", 1}
	Stock       = Feature{"a stock", 1}
	Collections = Feature{"a hash, set, sorted set or stream", 1}
	Revival     = Feature{"bringing a renewed collection back whole", 2}
	Dates       = Feature{"merging a stream's groups by the order of their commands", 2}
	FineScores  = Feature{"counting a score with over 17 decimals", 2}
	Windows     = Feature{"adding up counts that began after different deadlines", 2}
	Scripts     = Feature{"a script", 1}
	Foundings   = Feature{"a stock's founding", 2}
	Bystanders  = Feature{"settling a stock without its caches", 2}
	WideOps     = Feature{"a transaction of over 1,024 keys and members", 2}
	RankedRuns  = Feature{"taking back all of an ID's second run", 2}
	StrictFloor = Feature{"a strict floor", 2}
	Traces      = Feature{"word of the rows and IDs that a site has saved over a thin link", 2}
	Vacating    = Feature{"emptying a collection of which a split keeps some rows away", 2}
	WholeRows   = Feature{"sending the changed rows of a collection over a thin link", 2}
	Doubts      = Feature{"wide authors, and values that are pinned above a write in doubt", 2}
	Sparing     = Feature{"keeping what a closed connection replaces", 2}
	Groups      = Feature{"a transaction, or a command that edits or copies a value,", 1}
	Offsite     = Feature{"holding an OK until another site has the write", 2}
	Reordering  = Feature{"restoring a value that a wrong clock has made lose", 2}
	Chores      = Feature{"a head that a chore has written", 2}
	Delays      = Feature{"keeping the host while a link is only delayed", 2}
	Vouching    = Feature{"telling a restarted node that a split is real", 2}
	NodeNames   = Feature{"the name of a restored conflict's node", 2}
	IDMessages  = Feature{"telling an ID's command by its messages too", 2}
	Listings    = Feature{"listing conflicts otherwise than release 0.4.0", 2}
	Rosters     = Feature{"asking for the rows of a collection in a merge", 2}
)

// These change how users travel and are stored. Below their level, that is done as before.
var (
	FetchedUsers = Feature{"fetching users behind the view", 2}
	OwnPasswords = Feature{"a rule that stands for each node's own password", 2}
)

// A Release is what one build of the program can speak and read.
type Release struct {
	OldestWire, NewestWire uint8
	// Needs is the level that a program must read to open any folder that this one has run on.
	Needs Level
	Reads Level
}

// This is the running program.
var This = Release{OldestWire: 6, NewestWire: 7, Needs: 1, Reads: 2}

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
