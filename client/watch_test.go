package client_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/client"
	"atoll/internal/data/session"
	"atoll/test/drill/meshtest"
)

// A mirror is what an app builds from a watch. It checks each event.
type mirror struct {
	mu       sync.Mutex
	values   map[string]string
	versions map[string]string
	live     bool
	log      []string
}

func watch(t *testing.T, c *client.Client, prefix string) *mirror {
	m := &mirror{values: map[string]string{}, versions: map[string]string{}}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for event, err := range c.Watch(t.Context(), prefix) {
			if err == nil {
				err = m.apply(event, prefix)
			}
			if err != nil && t.Context().Err() == nil {
				t.Error(err)
			}
		}
	})
	return m
}

func (m *mirror) apply(event client.Event, prefix string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	key := strings.TrimPrefix(event.Key, prefix)
	if last := m.versions[key]; event.Version != "" {
		if m.versions[key] = event.Version; event.Version <= last {
			return fmt.Errorf("%+v came after version %s", event, last)
		}
	}
	switch event.Kind {
	case client.Changed:
		m.values[key], m.log = event.Value, append(m.log, key+"="+event.Value)
	case client.Deleted:
		delete(m.values, key)
		m.log = append(m.log, "-"+key)
	case client.Synced:
		m.live, m.log = true, append(m.log, "synced")
	case client.Interrupted:
		m.live, m.log = false, append(m.log, "interrupted")
	}
	return nil
}

func (m *mirror) holds(live bool, values map[string]string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.live == live && maps.Equal(m.values, values)
}

// await waits for a state, and returns the events since the last call, sorted.
func (m *mirror) await(t *testing.T, live bool, values map[string]string) (string, error) {
	t.Helper()
	meshtest.Await(t, fmt.Sprintf("the watch to be live=%v with %.200s", live, fmt.Sprint(values)), func() bool { return m.holds(live, values) })
	m.mu.Lock()
	defer m.mu.Unlock()
	defer func() { m.log = nil }()
	return strings.Join(slices.Sorted(slices.Values(m.log)), " "), nil
}

func TestAWatchGivesValuesThenChanges(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		ctx := t.Context()
		must(t, c.MSet(ctx, map[string]string{p + "w:a": "1", p + "w:b": "", p + "other": "x"}))
		m := watch(t, c, p+"w:")
		is(t, "a=1 b= synced")(m.await(t, true, map[string]string{"a": "1", "b": ""}))
		is[int64](t, 2)(c.Delete(ctx, p+"w:b", p+"other"))
		is[int64](t, 3)(c.Add(ctx, p+"w:a", 2))
		is(t, "-b a=3")(m.await(t, true, map[string]string{"a": "3"}))
	})
}

func TestAWatchEndsWithItsLoopContextOrClient(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		end := func(ctx context.Context, prefix string, stop func()) (last error) {
			for _, last = range c.Watch(ctx, prefix) {
				stop()
			}
			return last
		}
		for range c.Watch(t.Context(), p) {
			break
		}
		failsWith(t, client.ErrRejected, end(t.Context(), strings.Repeat("k", 70<<10), func() {}))
		ctx, cancel := context.WithCancel(t.Context())
		failsWith(t, context.Canceled, end(ctx, p, cancel))
		failsWith(t, client.ErrClosed, end(t.Context(), p, func() { c.Close() }))
	})
}

func TestASlowWatcherEndsUpWithTheLatestValues(t *testing.T) {
	onEachRole(t, func(t *testing.T, c *client.Client, p string) {
		m := watch(t, c, p)
		_, _ = m.await(t, true, nil)
		m.mu.Lock() // the app's loop stops at its next event
		values, want := map[string]string{}, map[string]string{}
		for round := range 8 {
			for i := range 100 {
				want[fmt.Sprint(i)] = strings.Repeat(fmt.Sprint(round), 10<<10)
				values[fmt.Sprint(p, i)] = want[fmt.Sprint(i)]
			}
			if err := c.SetMany(t.Context(), values); err != nil {
				t.Error(err)
			}
		}
		m.mu.Unlock()
		_, _ = m.await(t, true, want)
	})
}

func TestAWatchResumesWithWhatItMissed(t *testing.T) {
	mesh, ctx := startFaulty(t), t.Context()
	writer := patient(t, mesh.Addr("base-1"))
	must(t, writer.MSet(ctx, map[string]string{"same": "1", "changed": "1", "deleted": "1"}))
	before := map[string]string{"same": "1", "changed": "1", "deleted": "1"}
	frozen := watch(t, open(t, client.Options{Addrs: mesh.Addrs("base-3", meshtest.Keeper), ReplyTimeout: time.Second}), "")
	alone := watch(t, connect(t, mesh.Addr("camp-1")), "")
	_, _ = frozen.await(t, true, before)
	_, _ = alone.await(t, true, before)

	mesh.Pause(t, "base-3", time.Minute)
	mesh.Fault(t, "{do: split, sides: [[camp-1], [rest]]}")
	must(t, writer.MSet(ctx, map[string]string{"changed": "2", "new": "2"}))
	is[int64](t, 1)(writer.Delete(ctx, "deleted"))
	after := map[string]string{"same": "1", "changed": "2", "new": "2"}
	is(t, "-deleted changed=2 interrupted new=2 synced")(frozen.await(t, true, after))
	is(t, "interrupted")(alone.await(t, false, before))
	mesh.Fault(t, "{do: heal}")
	is(t, "-deleted changed=2 new=2 synced")(alone.await(t, true, after))
}

// The second node is across a split and lacks a key, which must not pass for a delete.
func TestAWatchDoesNotResumeOnANodeThatIsBehind(t *testing.T) {
	mesh := startFaulty(t)
	mesh.Split(t)
	c := connect(t, mesh.Addrs(meshtest.Cache, "camp-1")...)
	m := watch(t, c, "")
	_, _ = m.await(t, true, nil)
	must(t, patient(t, mesh.Addr("base-0")).Set(t.Context(), "base", "1"))
	must(t, patient(t, mesh.Addr("camp-0")).Set(t.Context(), "camp", "2"))
	is(t, "base=1")(m.await(t, true, map[string]string{"base": "1"}))
	mesh.Fault(t, "{do: kill, node: "+meshtest.Cache+"}")
	failsWith(t, client.ErrStale, errOf(open(t, client.Options{Addrs: mesh.Addrs("camp-1"), Token: c.Token(), RetryFor: time.Second}).Get(t.Context(), "base")))
	is(t, "interrupted")(m.await(t, false, map[string]string{"base": "1"}))
	mesh.Fault(t, "{do: heal}")
	is(t, "camp=2 synced")(m.await(t, true, map[string]string{"base": "1", "camp": "2"}))
}

// A node names a collection again when a merge brings its members, which come after its version.
func TestAWatchRepeatsACollectionUnderOneVersion(t *testing.T) {
	node := listen(t, func(conn net.Conn) {
		for in, event := redis.NewConn(conn, 0, 0), ""; ; {
			switch command, err := redis.Strings(in.Receive()); {
			case err != nil:
				return
			case command[0] == "ATOLL.WATCH":
				event = "*4\r\n+collection\r\n+ward\r\n+hash\r\n+1\r\n"
				fmt.Fprint(conn, event)
			default:
				fmt.Fprintf(conn, "%s+%s\r\n", event, session.Token{Process: 1}.Text(1))
			}
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	events := 0
	for event, err := range connect(t, node).Watch(ctx, "") {
		is(t, client.Changed)(event.Kind, err)
		if events++; events == 2 {
			break
		}
	}
}
