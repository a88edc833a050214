package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/gomodule/redigo/redis"

	"atoll/client"
	"atoll/internal/data/session"
)

// serverFacts are the fields of a reply to INFO.
type serverFacts map[string]string

func (r *redisSource) ask(sections ...any) (serverFacts, error) {
	text, err := redis.String(r.conn.Do("INFO", sections...))
	if err != nil {
		return nil, err
	}
	facts := serverFacts{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		facts[name] = value
	}
	return facts, nil
}

func (f serverFacts) number(name string) int {
	n, _ := strconv.Atoi(f[name])
	return n
}

func (f serverFacts) isReplica() bool { return f["master_link_status"] != "" }

var (
	databaseName    = regexp.MustCompile(`^db(\d+)$`)
	someTimedFields = regexp.MustCompile(`(subexpiry|keys_with_volatile_items)=[1-9]`)
)

// greet finds out whether the server can be read without harm, and whether it has all the data.
func (r *redisSource) greet() (err error) {
	r.room, r.timedFields = assumedRoom, true
	if r.first, err = r.ask(); isDenied(err) {
		r.doubt("could not check whether the server evicts keys, is a cut-off replica or one node of a cluster, or has other databases: let its user send INFO, as with +info")
	} else if err != nil {
		return err
	} else if err = errors.Join(r.first.checkLink(), r.takeRoom(r.first)); err != nil {
		return err
	} else {
		r.timedFields = someTimedFields.MatchString(r.first["db"+r.database])
		r.noteLeftOut()
	}
	// NO-TOUCH keeps the order in which the server will evict its keys. Older servers refuse it, and all but Atoll the second.
	replies, err := r.exchange([]any{"CLIENT", "NO-TOUCH", "ON"}, []any{"ATOLL.SESSION"})
	if err != nil {
		return err
	}
	token, _ := replies[1].([]byte)
	if _, mesh, err := session.Parse(token); err == nil {
		r.mesh = &mesh
	}
	return nil
}

// isDenied is for a command that this user or this server does not have.
func isDenied(err error) bool { return isRefusal(err, "NOPERM", "ERR") }

func isRefusal(err error, starts ...string) bool {
	refusal, _ := errors.AsType[redis.Error](err)
	return slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(string(refusal), start) })
}

func (r *redisSource) noteLeftOut() {
	if r.first["cluster_enabled"] == "1" {
		r.Note("the server is one node of a cluster: import each of its primaries")
	}
	if r.first.isReplica() {
		r.Note(fmt.Sprintf("the server is a replica, which last heard from its primary %d s ago", r.first.number("master_last_io_seconds_ago")))
	}
	for _, name := range slices.Sorted(maps.Keys(r.first)) {
		if db := databaseName.FindStringSubmatch(name); db != nil && db[1] != r.database {
			keys, _, _ := strings.Cut(strings.TrimPrefix(r.first[name], "keys="), ",")
			r.Note(fmt.Sprintf("left out database %s, which has %s keys: import it with /%[1]s after the port, and perhaps --add-prefix", db[1], keys))
		}
	}
}

// checkLink keeps old values from replacing present ones.
func (f serverFacts) checkLink() error {
	if f.isReplica() && f["master_link_status"] != "up" {
		return errors.New("it is a replica that has lost its primary, so its data may be old; import from the primary, or if that is gone for good, send this server REPLICAOF NO ONE")
	}
	return nil
}

// checkServerAgain looks for what has happened while it was read.
func (r *redisSource) checkServerAgain() error {
	if r.first == nil {
		return nil
	}
	last, err := r.ask()
	if err != nil {
		return err
	}
	if evicted := last.number("evicted_keys") - r.first.number("evicted_keys"); evicted > 0 {
		r.doubt(fmt.Sprintf("the server evicted keys while it was read, %d in all, and cannot say which: raise its maxmemory", evicted))
	}
	if db := "db" + r.database; someTimedFields.MatchString(last[db]) && !someTimedFields.MatchString(r.first[db]) {
		r.doubt("fields got deadlines of their own while the server was read, which the copy lacks: import again to have them named")
	}
	if last["master_replid"] != r.first["master_replid"] && (last.isReplica() || r.first.isReplica()) {
		r.doubt("the server changed its primary while it was read, which may have replaced its data: import again")
	}
	if last.number("rdb_changes_since_last_save") > r.first.number("rdb_changes_since_last_save") {
		r.Note("apps wrote to the server while it was read, so stop them for a last run")
	}
	return last.checkLink()
}

// A server counts the replies that wait for a client as used memory. Past its maxmemory it evicts keys, or refuses others' writes.
const (
	leastRoom   = 1 << 20 // half of it for replies; the first use of each command takes some too
	assumedRoom = 4 << 20 // if the user may not ask
	endlessRoom = math.MaxInt / 2
)

// measureRoom asks again if the server has a limit, since its apps may be filling it.
func (r *redisSource) measureRoom() error {
	if r.first.number("maxmemory") == 0 {
		return nil
	}
	facts, err := r.ask("memory")
	if err != nil {
		return err
	}
	return r.takeRoom(facts)
}

func (r *redisSource) takeRoom(f serverFacts) error {
	if f.number("maxmemory") == 0 {
		r.room = endlessRoom
		return nil
	}
	free := f.number("maxmemory") - f.number("used_memory") + f.number("mem_not_counted_for_evict")
	// A replica leaves evictions to its primary.
	if r.room = max(free, leastRoom); free < leastRoom && f["maxmemory_policy"] != "noeviction" && !r.first.isReplica() {
		return fmt.Errorf("it is at its maxmemory, so reading it would make it evict keys; give it room, as with CONFIG SET maxmemory %d, or import from a replica", f.number("maxmemory")-free+16*leastRoom)
	}
	return nil
}

// ErrOwnMesh refuses an import that could only put older values in the place of present ones.
var ErrOwnMesh = errors.New("that server is a node of the mesh that would be written to: give the address of the Redis or Valkey, and name the mesh with --resp")

func (s *Spool) refuseOwnMesh(ctx context.Context, c *client.Client) error {
	if s.mesh == nil {
		return nil
	}
	if _, err := c.Do(ctx, "PING"); err != nil && !errors.Is(err, client.ErrForbidden) { // any call brings a token
		return err
	}
	_, mesh, err := session.Parse([]byte(c.Token()))
	if err == nil && mesh == *s.mesh {
		return ErrOwnMesh
	}
	return err
}
