package replica

// MetaSaved reports whether the latest blob given to SaveMeta is durable.
func (r *Replica) MetaSaved() bool { return r.files.metaSaved == r.files.metaVersion }
