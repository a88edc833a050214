package load

import (
	"math/rand/v2"

	"atoll/internal/drill/check"
)

// DrawWrite draws a write as a client at a site would, for a load that is not sent over sockets.
func (k *Keys) DrawWrite(rng *rand.Rand, site int) (kind check.Kind, name, value []byte) {
	key := k.draw(rng, k.writes, site)
	id := check.Value(rng.Uint32())
	return k.nextWrite(key), k.appendName(nil, key), check.AppendValue(nil, key, id, k.valueSize(key, id))
}
