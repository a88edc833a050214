package load

// Share is some of the keys: every Stride-th batch of them, from First.
type Share struct{ First, Stride int }

// All is every key.
var All = Share{0, 1}

// Sample is the share of the nth of a site's caches. Together they cover a
// twentieth of the keys, and all of a small store. Sites cover different ones.
func (k *Keys) Sample(site, nth, caches int) Share {
	const leastBatches = 20
	batches := (k.Len() + batchKeys - 1) / batchKeys
	wanted := max(batches/20, min(batches, leastBatches))
	stride := batches / ((wanted + caches - 1) / caches)
	return Share{(site + nth*stride/caches) % stride, stride}
}
