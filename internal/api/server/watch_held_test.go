package server

import "testing"

func TestListenersAreToldWhenDoubtOfTheirUserHoldsTheirUpdates(t *testing.T) {
	f, mesh, watcher := startWithAna(t)
	subscriber := f.dialAna()
	watcher.script("ATOLL.WATCH k", "[synced]")
	subscriber.script("SUBSCRIBE __keyspace@0__:k", "[subscribe __keyspace@0__:k :1]")
	mesh.await(true)
	watcher.expect("-STALE the watch has ended...")
	subscriber.expect("[message __keyspace@0__:k stale]")
	mesh.await(false)
	subscriber.expect("[message __keyspace@0__:k fresh]")
}
