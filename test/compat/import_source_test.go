package compat

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"atoll/test/drill/meshtest"
)

// A migration is a Valkey of its own, and a prefix for its keys in the calm mesh.
type migration struct {
	pair
	t                    *testing.T
	source, node, prefix string
	relays               []func() // each ends one
}

func newMigration(t *testing.T, flags ...string) *migration {
	m, err := meshtest.Calm()
	must(t, err)
	source, node := startValkey(t, flags...), m.Addr(meshtest.Keeper)
	return &migration{pair{dial(t, node, 2), dial(t, source, 2)}, t, source, node, meshtest.Prefix(t), nil}
}

// run imports from a server, whose address may have a user and a database.
func (m *migration) run(server string, flags ...string) (string, error) {
	binary, err := meshtest.Binary()
	must(m.t, err)
	out, err := command(m.t, binary, append([]string{"import", "redis://" + server, "--resp", m.node}, flags...)...).CombinedOutput()
	for _, end := range m.relays {
		end()
	}
	m.atoll.pipeline(words("SET ~fence 1", m.prefix)) // the import is owed to later reads of this session
	return string(out), err
}

func (m *migration) succeeds(server string, flags ...string) {
	m.t.Helper()
	if out, err := m.run(server, flags...); err != nil {
		m.t.Fatalf("the import gave %v: %s", err, out)
	}
}

func (m *migration) fails(want, server string, flags ...string) {
	m.t.Helper()
	if out, err := m.run(server, flags...); err == nil || !strings.Contains(out, want) {
		m.t.Fatalf("the import gave %v, and lacks %q: %s", err, want, out)
	}
}

func (m *migration) ask(w *wire, line string) string { return w.pipeline(words(line, m.prefix))[0] }

// fill sends the server a command for each number, which takes the place of every #.
func (m *migration) fill(count int, line string) {
	var commands [][]string
	for i := range count {
		if commands = append(commands, words(strings.ReplaceAll(line, "#", strconv.Itoa(i)), m.prefix)); len(commands) == 20 || i == count-1 {
			m.valkey.pipeline(commands...)
			commands = nil
		}
	}
}

func (m *migration) fact(name string) int {
	n, err := strconv.Atoi(regexp.MustCompile(name + `:(\d+)`).FindStringSubmatch(m.ask(m.valkey, "INFO"))[1])
	must(m.t, err)
	return n
}

func (m *migration) leaveRoom(bytes int) {
	m.ask(m.valkey, fmt.Sprint("CONFIG SET maxmemory-policy allkeys-lru maxmemory ", m.fact("used_memory")+bytes))
}

// A tap sees the bytes that pass a relay before they go on. It ends the connection by returning false.
type tap func(passing []byte) bool

func (t tap) Write(b []byte) (int, error) {
	if t != nil && !t(b) {
		return 0, io.ErrClosedPipe
	}
	return len(b), nil
}

// tapped gives the address of a relay. It ends with the next run, once all that it has sent on is answered.
func (m *migration) tapped(to string, sent, answered tap) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(m.t, err)
	var pumps sync.WaitGroup
	m.relays = append(m.relays, func() { listener.Close(); pumps.Wait() })
	pumps.Go(func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			pumps.Go(func() {
				_, _ = io.Copy(io.MultiWriter(sent, far), near) // either end may close
				near.Close()
				_ = far.(*net.TCPConn).CloseWrite()
			})
			pumps.Go(func() {
				_, _ = io.Copy(io.MultiWriter(answered, near), far)
				near.Close()
				_, _ = io.Copy(io.Discard, far)
				far.Close()
			})
		}
	})
	return listener.Addr().String()
}

// onceAt runs something before the first of a command passes.
func onceAt(name string, run func()) tap {
	run = sync.OnceFunc(run)
	return func(b []byte) bool {
		if strings.Contains(string(b), "\r\n"+name+"\r\n") {
			run()
		}
		return true
	}
}

func TestAnImportMakesItsServerEvictNothing(t *testing.T) {
	m := newMigration(t, "--list-compress-depth", "1")
	text := strings.Repeat("v", 30_000)
	m.fill(300, "SET ~s# "+text)
	m.fill(300, "HSET ~hash # "+text)
	m.fill(300, "RPUSH ~compressed "+text)
	m.fill(300, "XADD ~shared * "+text+" #")
	m.fill(3000, "RPUSH ~uneven #")
	m.fill(300, "RPUSH ~uneven "+text)
	m.leaveRoom(3 << 20)
	if out, err := m.run(m.source, "--dry-run"); err != nil || !strings.Contains(out, "304 keys") {
		t.Errorf("the import gave %v: %s", err, out)
	}
	expect(t, "the evictions", m.fact("evicted_keys"), 0)

	m.leaveRoom(500 << 10)
	m.fails("CONFIG SET maxmemory", m.source)
	expect(t, "the evictions of a full server", m.fact("evicted_keys"), 0)

	m.leaveRoom(3 << 20)
	m.fails("the server evicted keys", m.tapped(m.source, onceAt("SCAN", func() {
		m.fill(150, "SET ~more# "+text)
		m.ask(m.valkey, "CONFIG SET maxmemory 0")
	}), nil), "--dry-run")
}

func TestAnImportCopiesTheDatabaseThatIsNamed(t *testing.T) {
	m := newMigration(t, "--databases", "4")
	m.valkey.pipeline(sentences("SET ~beds of-0; SELECT 3; SET ~beds of-3", m.prefix)...)
	for _, end := range []string{"/3", "/3/", "?db=3", "/3?db=3"} {
		m.ask(m.atoll, "DEL ~beds")
		if out, err := m.run(m.source + end); err != nil || !strings.Contains(out, "left out database 0") {
			t.Errorf("%s gave %v: %s", end, err, out)
		}
		m.agree(words("GET ~beds", m.prefix))
	}
	for _, end := range []string{"/3/0", "/x/3", "/0?db=3", "?database=3", "?db=", "#3", "/-1"} {
		m.fails("give the server as", m.source+end)
	}
}

func TestAnImportSaysWhatItCouldNotCheck(t *testing.T) {
	m := newMigration(t)
	m.valkey.pipeline(words("ACL SETUSER reader on >pw ~* +@read", "~"), words("HSET ~door code 1", m.prefix))
	m.fails("+info", "reader:pw@"+m.source)
	m.agree(words("HGETALL ~door", m.prefix))
	m.ask(m.valkey, "HEXPIRE ~door 5000 FIELDS 1 code")
	m.fails(`door" differs`, "reader:pw@"+m.source)

	m.ask(m.valkey, "HSET ~door code old")
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer mute.Close()
	m.ask(m.valkey, "REPLICAOF 127.0.0.1 "+portOf(mute.Addr().String()))
	m.fails("lost its primary", m.source)
	expect(t, "the present value", m.ask(m.atoll, "HGET ~door code"), "$1\r\n1\r\n")
}

func TestAnImportRefusesItsOwnMesh(t *testing.T) {
	mesh, err := meshtest.Launch(`{name: own, duration: 1s, sites: [{name: a, nodes: 2, ram_gib: [8, 4], lan: {rtt: 1ms, mbit: 1000}}]}`, true)
	must(t, err)
	defer mesh.Close()
	m := &migration{t: t, node: mesh.Addr("a-0"), pair: pair{atoll: dial(t, mesh.Addr("a-0"), 2)}}
	m.ask(m.atoll, "XADD log * f v")
	before := m.ask(m.atoll, "XRANGE log - +")
	m.fails("a node of the mesh", mesh.Addr("a-0"))
	m.fails("a node of the mesh", mesh.Addr("a-1"))
	expect(t, "the stream", m.ask(m.atoll, "XRANGE log - +"), before)
}

func TestAKeyThatChangesBetweenItsPagesIsNotTorn(t *testing.T) {
	text := strings.Repeat("v", 1000)
	for _, c := range []struct{ fill, page, change string }{
		{"RPUSH ~k #" + text, "LRANGE", "LMOVE ~k ~k RIGHT LEFT"},
		{"ZADD ~k # #" + text, "ZRANGE", "ZADD ~k 9999 0" + text},
		{"XADD ~k 1#-1 f " + text, "XRANGE", "XTRIM ~k MAXLEN 100"},
		{"HSET ~k # " + text, "HSCAN", "SET ~k text"},
	} {
		for _, rights := range []string{"+@all", "+@read +info"} {
			t.Run(c.page+rights, func(t *testing.T) {
				t.Parallel()
				m := newMigration(t)
				m.valkey.pipeline(words("ACL SETUSER mover on >pw ~* "+rights, "~"))
				m.fill(1500, c.fill)
				var pages int
				m.succeeds("mover:pw@" + m.tapped(m.source, func(b []byte) bool {
					if strings.Contains(string(b), c.page) {
						if pages++; pages == 2 {
							m.ask(m.valkey, c.change)
						}
					}
					return true
				}, nil))
				m.expectCopies("k")
			})
		}
	}
}

func TestASlowAnswerProlongsNoDeadline(t *testing.T) {
	m := newMigration(t)
	m.ask(m.valkey, "SET ~lock held PX 500000")
	m.succeeds(m.tapped(m.source, nil, onceAt("held", func() { time.Sleep(time.Second) })))
	var ttl [2]int
	for i, w := range []*wire{m.valkey, m.atoll} {
		_, err := fmt.Sscanf(m.ask(w, "PTTL ~lock"), ":%d", &ttl[i])
		must(t, err)
	}
	expect(t, fmt.Sprint("the times to live ", ttl), ttl[1] > 0 && ttl[1] < ttl[0]+500, true)
}

func TestAGroupThatWasSetBackMissesNoEntry(t *testing.T) {
	m := newMigration(t)
	m.fill(10, "XADD ~x 5-1# n #")
	m.valkey.pipeline(sentences("XGROUP CREATE ~x g 0; XREADGROUP GROUP g c STREAMS ~x >; XACK ~x g 5-10 5-11 5-12 5-13; XGROUP SETID ~x g 5-10", m.prefix)...)
	m.succeeds(m.source)
	expect(t, "the group's entries", len(entryIDs.FindAllString(m.ask(m.atoll, "XREADGROUP GROUP g c STREAMS ~x >"), -1)), 9)
}
