package guard

import "slices"

// byDigest lists some trails under each of their digests.
type byDigest map[uint64][]*Trail

func (b byDigest) add(t *Trail, digests []uint64) {
	for _, digest := range digests {
		if list := b[digest]; len(list) == 0 || list[len(list)-1] != t && !slices.Contains(list, t) {
			b[digest] = append(list, t)
		}
	}
}

func (b byDigest) remove(t *Trail, digests []uint64) {
	for _, digest := range digests {
		list := b[digest]
		if i := slices.Index(list, t); i >= 0 && len(list) == 1 {
			delete(b, digest)
		} else if i >= 0 {
			b[digest] = slices.Delete(list, i, i+1)
		}
	}
}
