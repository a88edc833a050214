package bulk_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/test/drill/meshtest"
)

// A restorer runs commands on keys under its own prefix, backs them up and restores them.
type restorer struct {
	t         *testing.T
	client    *client.Client
	prefix    string
	file      bytes.Buffer
	meanwhile func() // follows each batch of a restore
}

func newRestorer(t *testing.T) *restorer {
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	c, err := client.New(client.Options{Addrs: m.Addrs(meshtest.Keeper)})
	meshtest.Must(t, err)
	t.Cleanup(func() { c.Close() })
	return &restorer{t: t, client: c, prefix: meshtest.Prefix(t), meanwhile: func() {}}
}

// do runs a command in which @ stands for a key.
func (r *restorer) do(key, command string) any {
	var words []any
	for word := range strings.FieldsSeq(command) {
		words = append(words, strings.Replace(word, "@", r.prefix+key, 1))
	}
	reply, err := r.client.Do(r.t.Context(), words...)
	meshtest.Must(r.t, err)
	return reply
}

func (r *restorer) backUp() {
	_, err := bulk.Backup(r.t.Context(), r.client, r.prefix, &r.file, func(int) {})
	meshtest.Must(r.t, err)
}

func (r *restorer) restore(existing bulk.Policy) bulk.Loaded {
	spool, err := bulk.SpoolBackup(bytes.NewReader(r.file.Bytes()), "")
	meshtest.Must(r.t, err)
	defer spool.Close()
	loaded, err := spool.Load(r.t.Context(), r.client, bulk.LoadOptions{Existing: existing, Progress: func(int) { r.meanwhile() }})
	meshtest.Must(r.t, err)
	return loaded
}

func TestARestoreGivesTheFilesDeadlineUnlessItKeepsTheKey(t *testing.T) {
	const saved, later = "EXPIRE @ 5000", "EXPIRE @ 900"
	writes := []string{"SET @ v", "HSET @ f v", "SADD @ m", "ZADD @ 1 m", "XADD @ * f v"}
	changes := [][2]string{{"PERSIST @", later}, {saved, later}, {saved, "PERSIST @"}, {saved, "DEL @"}, {"PERSIST @", "SET @ other EX 900"}}
	for _, policy := range []bulk.Policy{bulk.Keep, bulk.Archive, bulk.Discard} {
		t.Run(fmt.Sprint(policy), func(t *testing.T) {
			r, want := newRestorer(t), map[string]int64{}
			each := func(run func(key, write string, change [2]string)) {
				for _, write := range writes {
					for _, change := range changes {
						run(fmt.Sprint(write, change), write, change)
					}
				}
			}
			each(func(key, write string, change [2]string) {
				r.do(key, write)
				r.do(key, change[0])
				want[key] = r.do(key, "TTL @").(int64)
			})
			r.backUp()
			each(func(key, _ string, change [2]string) {
				if r.do(key, change[1]); policy == bulk.Keep && change[1] != "DEL @" {
					want[key] = r.do(key, "TTL @").(int64)
				}
			})
			r.restore(policy)
			for key, ttl := range want {
				if got := r.do(key, "TTL @").(int64); got > ttl || got < min(ttl, ttl/2) {
					t.Errorf("%s has %d s to live, want %d", key, got, ttl)
				}
			}
		})
	}
}

func TestAnOverwriteReplacesFieldsThatHaveGrownLarge(t *testing.T) {
	r := newRestorer(t)
	setAll := func(value string) {
		for i := range 40 {
			r.do("h", fmt.Sprint("HSET @ ", i, " ", value))
		}
	}
	setAll("small")
	r.backUp()
	setAll(strings.Repeat("x", 60_000))
	if loaded := r.restore(bulk.Archive); loaded.Keys != 1 || strings.Count(fmt.Sprint(r.do("h", "HVALS @")), "small") != 40 {
		t.Errorf("not all fields are back after %+v", loaded)
	}
}

func TestAnOverwriteCountsAStockAsKept(t *testing.T) {
	r := newRestorer(t)
	r.do("beds", "SET @ 5")
	r.backUp()
	r.do("beds", "DEL @")
	_, err := r.client.Do(t.Context(), "ATOLL.STOCK", r.prefix+"beds", "", 9)
	meshtest.Must(t, err)
	if loaded := r.restore(bulk.Archive); loaded.Keys != 0 || loaded.Kept != 1 {
		t.Errorf("it reports %+v", loaded)
	}
}

// A meddler has an app act before each command of a restore.
type meddler struct {
	net.Conn
	act func(request []byte)
}

func (m meddler) Write(b []byte) (int, error) {
	m.act(b)
	return m.Conn.Write(b)
}

func (r *restorer) overwriteAmid(act func(request []byte)) {
	operator := *r
	operator.client, _ = client.New(client.Options{Addrs: []string{r.client.Addr()}, Dial: func(_ context.Context, network, addr string) (net.Conn, error) {
		conn, err := net.Dial(network, addr)
		return meddler{conn, act}, err
	}})
	defer operator.client.Close()
	operator.restore(bulk.Archive)
}

func TestAnOverwriteOfAnotherTypeIsOneWrite(t *testing.T) {
	app := newRestorer(t)
	app.do("team", "HSET @ lead Ana")
	app.backUp()
	app.do("team", "SET @ v")
	var mu sync.Mutex
	last, key := "v", app.prefix+"team"
	act := func([]byte) {
		mu.Lock()
		defer mu.Unlock()
		if value, err := app.client.Get(t.Context(), key); err == nil && value != last {
			t.Errorf("the app reads %q", value)
		} else if err == nil && len(last) < 12 {
			last += "v"
			app.do("team", "SET @ "+last)
		}
	}
	app.overwriteAmid(act)
	if lead, losers := app.do("team", "HGET @ lead"), fmt.Sprint(app.do("team", "ATOLL.CONFLICTS @")); lead != "Ana" || !strings.Contains(losers, "value "+last+" ") {
		t.Errorf("the lead is %v, and %q is not among the conflicts %s", lead, last, losers)
	}
}

func TestAnOverwriteListsTheNewerMembersWhoseLifeItShortens(t *testing.T) {
	r := newRestorer(t)
	writes := map[string]string{"hash": "HSET @ %s v", "set": "SADD @ %s", "zset": "ZADD @ 1 %s", "stream": "XADD @ * f %s"}
	for key, write := range writes {
		r.do(key, fmt.Sprintf(write, "saved"))
		r.do(key, "EXPIRE @ 5000")
	}
	r.backUp()
	for key, write := range writes {
		r.do(key, fmt.Sprintf(write, "newer"))
		r.do(key, "PERSIST @")
	}
	r.restore(bulk.Archive)
	r.restore(bulk.Archive)
	for key := range writes {
		losers, err := r.client.Conflicts(t.Context(), r.prefix+key)
		if len(losers) != 1 || !strings.Contains(losers[0].Member+losers[0].Value, "newer") {
			t.Errorf("the %s has the conflicts %v, %v", key, losers, err)
		}
	}
}

func TestAnOverwriteListsTheMembersThatAreSavedWhileItRuns(t *testing.T) {
	r := newRestorer(t)
	r.do("text", "SET @ v") // which is written first
	for _, key := range []string{"persisted", "made"} {
		r.do(key, "HSET @ saved v")
		r.do(key, "EXPIRE @ 5000")
	}
	r.backUp()
	r.do("persisted", "PERSIST @")
	r.do("made", "DEL @")
	r.meanwhile = sync.OnceFunc(func() {
		r.do("persisted", "HSET @ newer v")
		r.do("made", "HSET @ newer v")
	})
	r.restore(bulk.Archive)
	for _, key := range []string{"persisted", "made"} {
		if losers, err := r.client.Conflicts(t.Context(), r.prefix+key); len(losers) != 1 || losers[0].Member != "newer" {
			t.Errorf("%s has the conflicts %v, %v", key, losers, err)
		}
	}
}

// A group that is made at 0 in a new stream has no round, like all those of release 0.4.
func TestARestoreMakesNoLiveGroupSkipEntries(t *testing.T) {
	t.Run("the file has the group", func(t *testing.T) { restoreOverALiveGroup(t, bulk.Keep, "XLEN @") })
	for _, existing := range []bulk.Policy{bulk.Keep, bulk.Archive, bulk.Discard} {
		t.Run(fmt.Sprint("it was destroyed, in mode ", existing), func(t *testing.T) { restoreOverALiveGroup(t, existing, "XGROUP DESTROY @ g") })
	}
}

func restoreOverALiveGroup(t *testing.T, existing bulk.Policy, beforeExport string) {
	r := newRestorer(t)
	r.do("old", "XADD @ * f v")
	r.do("old", "XGROUP CREATE @ g 0")
	r.do("old", "XREADGROUP GROUP g c NOACK STREAMS @ >")
	r.do("old", beforeExport)
	r.backUp()
	var renamed bytes.Buffer // as for a new mesh
	w, err := backup.NewWriter(&renamed, 0)
	meshtest.Must(t, err)
	meshtest.Must(t, errors.Join(backup.Read(&r.file, func(saved backup.Record) error {
		saved.Key = r.prefix + "new"
		return w.Write(saved)
	}), w.Close()))
	r.file = renamed
	r.do("new", "XGROUP CREATE @ g 0 MKSTREAM")
	r.restore(existing)
	if r.do("new", "XREADGROUP GROUP g c STREAMS @ >") == nil {
		t.Error("the group gave nothing")
	}
}

func TestAnOverwriteListsAMemberOfAKeyThatIsRenewedJustBeforeItsWrite(t *testing.T) {
	for _, c := range [][2]string{{"EXPIRE @ 900", "PERSIST @"}, {"EXPIRE @ 900", "EXPIRE @ 9000"}, {"DEL @", "DEL @"}, {"SET @ v", "DEL @"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			app := newRestorer(t)
			app.do("team", "HSET @ saved v")
			app.do("team", "EXPIRE @ 5000")
			app.backUp()
			app.do("team", c[0])
			renew := sync.OnceFunc(func() {
				app.do("team", c[1])
				app.do("team", "HSET @ newer v")
			})
			app.overwriteAmid(func(request []byte) {
				if bytes.Contains(request, []byte("ATOLL.LOAD")) {
					renew()
				}
			})
			losers, err := app.client.Conflicts(t.Context(), app.prefix+"team")
			if ttl := app.do("team", "TTL @").(int64); ttl < 901 || ttl > 5000 || len(losers) != 1 || losers[0].Member != "newer" {
				t.Errorf("%d s to live, and the conflicts %v, %v", ttl, losers, err)
			}
		})
	}
}
