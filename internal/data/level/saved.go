package level

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"atoll/internal/data/wire"
)

// A claim is what a node says of its own release. Only that node makes one, and the latest wins.
type claim struct {
	turn         uint64
	reads, bound Level
}

// maxTurn is far above any honest count, and leaves room to go on.
const maxTurn = 1 << 62

func (c claim) after(other claim) bool {
	return cmp.Or(cmp.Compare(c.turn, other.turn), cmp.Compare(c.reads, other.reads), cmp.Compare(c.bound, other.bound)) > 0
}

func (c claim) append(b []byte, id string) []byte {
	return append(wire.AppendUint(wire.AppendBytes(b, id), c.turn), byte(c.reads), byte(c.bound))
}

func readClaims(r *wire.Reader) map[string]claim {
	claims := map[string]claim{}
	for r.Len() > 0 {
		id, c := r.Text(), claim{r.Uint(), readLevel(r), readLevel(r)}
		if claims[id] = c; c.turn >= maxTurn || c.bound > c.reads {
			r.Fail()
		}
	}
	return claims
}

func appendClaims(b []byte, claims map[string]claim) []byte {
	for _, id := range slices.Sorted(maps.Keys(claims)) {
		b = claims[id].append(b, id)
	}
	return b
}

// Saved is what a node keeps of the level across restarts. Its layout is the same in every release.
// It is empty in a folder of release 0.3 or earlier.
//
//	mesh's level[1] bound[1], and then for each claim: ID turn reads[1] bound[1]
type Saved []byte

// Founded is the Saved of a mesh's first node. A new mesh has all that its release can read.
func Founded(r Release) Saved { return Saved{byte(r.Reads), byte(r.Reads)} }

// ErrTooOld says that a folder needs a later release.
var ErrTooOld = errors.New("this release is too old for the folder")

// Check says whether a release may open the folder.
func (s Saved) Check(r Release) error {
	_, bound, _, err := s.parse()
	if err == nil && bound > r.Reads {
		return fmt.Errorf("%w: the mesh has reached or begun its rise to feature level %d, and this program reads up to %d; "+
			"nothing was changed, so start the later release again", ErrTooOld, bound, r.Reads)
	}
	return err
}

func (s Saved) parse() (mesh, bound Level, claims map[string]claim, err error) {
	r := wire.NewReader(s)
	if len(s) > 0 {
		mesh, bound = readLevel(r), readLevel(r)
	}
	claims = readClaims(r)
	return mesh, bound, claims, r.Done()
}
