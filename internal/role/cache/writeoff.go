package cache

// WriteOff forgets what the node has shown from other nodes' copies, since those are lost for good.
// It would otherwise go on showing keys that its island lacks, or refuse every keeper for lacking them.
func (f *Front) WriteOff() {
	f.served, f.brought, f.resolved = served{limit: f.served.limit}, nil, nil
	f.inherited = Bequest{}
	f.seen.Store(new(f.Replica.Held()))
}
