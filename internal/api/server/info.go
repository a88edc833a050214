package server

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"

	"atoll/internal/api/meter"
	"atoll/internal/island/pubsub"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// redisVersion is the Redis whose replies these follow. Clients pick features by it.
const redisVersion = "7.2.0"

func (c *conn) status([][]byte) {
	status := c.server.backend.Status()
	c.out.Map(9)
	c.textField("node", status.Node)
	c.textField("site", status.Site)
	c.textField("role", status.Role)
	c.textField("host", status.Host)
	c.textField("standby", status.Standby)
	c.textField("epoch", status.Epoch)
	c.intField("members", int64(status.Members))
	c.intField("has_copy", int64(bit(status.Joined)))
	c.intField("detours", int64(status.Detours))
}

func (c *conn) info(args [][]byte) {
	var text strings.Builder
	wanted := func(title string) bool {
		return len(args) == 1 || slices.ContainsFunc(args[1:], func(arg []byte) bool { return named(arg, title, "all", "default", "everything") })
	}
	section := func(title string, namesAndValues ...any) {
		if !wanted(title) {
			return
		}
		if text.Len() > 0 {
			text.WriteString("\r\n")
		}
		fmt.Fprintf(&text, "# %s\r\n", title)
		for field := range slices.Chunk(namesAndValues, 2) {
			fmt.Fprintf(&text, "%s:%v\r\n", field...)
		}
	}
	s := c.server
	var stats store.Stats
	var fingerprint []any
	if own := s.backend.Store(); own != nil {
		stats = own.Stats()
		fingerprint = []any{"atoll_fingerprint", hex.EncodeToString(stats.Fingerprint[:])}
	}
	status := s.backend.Status()
	section("Server", "redis_version", redisVersion, "redis_mode", "standalone", "server_name", "atoll",
		"atoll_version", s.cfg.Version, "process_id", os.Getpid(), "uptime_in_seconds", int64((c.now - s.started).Seconds()))
	section("Clients", "connected_clients", s.connections(), "blocked_clients", s.blockedClients.Load(), "maxclients", s.cfg.MaxConnections)
	section("Memory", "used_memory", stats.Bytes, "maxmemory_policy", "noeviction")
	section("Persistence", "loading", 0)
	reads, writes := s.meter.Counts(meter.Read).Outcomes, s.meter.Counts(meter.Write).Outcomes
	section("Stats", "total_connections_received", s.connectionsEver(), "total_commands_processed", sum(reads[:])+sum(writes[:]),
		"atoll_reads_refused", reads[meter.Refused], "atoll_writes_refused", writes[meter.Refused], "atoll_writes_uncertain", writes[meter.Uncertain],
		"atoll_writes_left_out", s.meter.LeftOut.Load(), "evicted_keys", 0, "pubsub_channels", s.audience.count(pubsub.Channel), "pubsub_patterns", s.audience.count(pubsub.Pattern))
	section("Replication", "role", "master", "connected_slaves", 0) // every node takes writes
	section("Cluster", "cluster_enabled", 0)
	section("Atoll", append([]any{"atoll_node", status.Node, "atoll_site", status.Site, "atoll_role", status.Role,
		"atoll_host", status.Host, "atoll_standby", status.Standby, "atoll_epoch", status.Epoch,
		"atoll_members", status.Members, "atoll_unshared_writes", status.Unshared, "atoll_has_copy", bit(status.Joined), "atoll_ready", bit(status.Ready), "atoll_fresh", bit(s.backend.Serving(c.now)),
		"atoll_settled", bit(status.Settled), "atoll_merging", bit(status.Merging), "atoll_host_reads", s.backend.HostReads(),
		"atoll_keys", stats.Keys, "atoll_tombstones", stats.Tombstones, "atoll_history", stats.History,
	}, fingerprint...)...)
	counts, known := store.Page{Count: stats.Keys, Timed: stats.Timed}, fingerprint != nil
	if !known && wanted("Keyspace") {
		counts, known = c.countAtKeeper()
	}
	if known {
		section("Keyspace", "db0", fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", counts.Count, counts.Timed))
	} else {
		section("Keyspace")
	}
	c.out.Verbatim(text.String())
}

// countAtKeeper waits only briefly, since some clients send INFO as they connect.
func (c *conn) countAtKeeper() (_ store.Page, ok bool) {
	b := c.server.backend
	if !b.Serving(c.now) {
		return store.Page{}, false
	}
	c.leave()
	ctx, cancel := context.WithTimeout(context.Background(), tokenWait)
	defer cancel()
	answer, ok := await(ctx, func(done func(cache.Answer)) {
		b.Read(&cache.Read{Query: &store.Query{Listing: store.Count}, Deadline: b.Now() + tokenWait, Done: done})
	})()
	if !ok || answer.Refusal.Given() {
		return store.Page{}, false
	}
	return answer.Page.Page, true
}

func (s *Server) connectionsEver() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lastID
}

func sum(counts []uint64) (total uint64) {
	for _, n := range counts {
		total += n
	}
	return total
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}
