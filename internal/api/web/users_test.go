package web_test

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/gomodule/redigo/redis"

	"atoll/test/drill/meshtest"
)

// An app is one connection to an app port.
type app struct {
	redis.Conn
	t *testing.T
}

// appAt connects, and logs in with a password that is the user's name and 123.
func appAt(t *testing.T, m *meshtest.Mesh, node, user string) app {
	t.Helper()
	var conn redis.Conn
	meshtest.Await(t, node+" to listen", func() bool {
		conn, _ = redis.Dial("tcp", m.Addr(node), redis.DialReadTimeout(meshtest.Patience))
		return conn != nil
	})
	t.Cleanup(func() { conn.Close() })
	a := app{conn, t}
	if user != "" {
		a.expect("AUTH "+user+" "+user+"123", "OK")
	}
	return a
}

func worded(reply any, err error) string {
	if err != nil {
		return err.Error()
	}
	return strings.NewReplacer("%!s(int64=", "", "%!s(<nil>", "nil", ")", "").Replace(fmt.Sprintf("%s", reply))
}

func (a app) ask(line string) string {
	words := strings.Fields(line)
	return worded(a.Do(words[0], redis.Args{}.AddFlat(words[1:])...))
}

// expect takes commands and the starts of their replies, in turn.
func (a app) expect(script ...string) {
	a.t.Helper()
	for i := 0; i < len(script); i += 2 {
		if got := a.ask(script[i]); !strings.HasPrefix(got, script[i+1]) {
			a.t.Fatalf("%s: got %q, want %s…", script[i], got, script[i+1])
		}
	}
}

func (a app) hears(want string) {
	a.t.Helper()
	if got := worded(a.Receive()); !strings.HasPrefix(got, want) {
		a.t.Fatalf("heard %q, want %s…", got, want)
	}
}

// scan also gives the number of pages, and all that the cursors spell out.
func (a app) scan(options string) (keys []string, pages int, spelled string) {
	for cursor := "."; cursor != "0"; pages++ {
		words := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(a.ask("SCAN " + cursor + " " + options)))
		cursor, keys = words[0], append(keys, words[1:]...)
		if text, ok := strings.CutPrefix(cursor, "."); ok {
			key, _ := base64.RawURLEncoding.DecodeString(text)
			spelled += string(key) + " "
		}
	}
	return keys, pages, spelled
}

func basic(user string) []string {
	return []string{"Authorization", "Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+user+"123"))}
}

func TestRightsHoldOnEveryPort(t *testing.T) {
	m := meshtest.Start(t)
	admin := appAt(t, m, "camp-1", "")
	admin.expect("MSET beds:1 4 beds:2 5 motd hi motd:secret 0 pay:secret 9 team:a:pos 1 team:a:secret 2 team:b:pos 3", "OK",
		"ACL SETUSER sign on >sign123 ~beds:* ~motd ~team:*:pos &* +@read +@pubsub +acl|whoami", "OK",
		"ACL SETUSER ward on >ward123 ~beds:* %R~motd %W~log:* +@all -del -@admin", "OK",
		"ACL SETUSER ward +nonsense", "ERR Error in ACL SETUSER modifier '+nonsense'")
	for _, node := range []string{meshtest.Keeper, meshtest.Cache} {
		sign, ward := appAt(t, m, node, "sign"), appAt(t, m, node, "ward")
		sign.expect("GET beds:1", "4", "ACL WHOAMI", "sign", "SET beds:1 0", "NOPERM User sign", "ACL LIST", "NOPERM", "GET pay:secret", "NOPERM",
			"MGET beds:1 pay:secret", "NOPERM", "ATOLL.PEEK pay:secret", "NOPERM", "ATOLL.CONFLICTS pay:secret", "NOPERM", "ATOLL.DUMP pay:secret", "NOPERM",
			"ATOLL.ONCE id-0123456789 INCR beds:1", "NOPERM", "AUTH ward wrong", "WRONGPASS", "ACL WHOAMI", "sign")
		ward.expect("SET beds:1 4", "OK", "MSET beds:1 0 motd x", "NOPERM", "DEL beds:1", "NOPERM", "SET log:1 x", "OK", "SET log:1 x GET", "NOPERM",
			"INCR log:2", "NOPERM", "ATOLL.ONCE id-"+node+" SET beds:2 5", "OK", "ATOLL.FORGET camp-0", "NOPERM", "GET beds:1", "4")

		if keys, _, spelled := sign.scan("COUNT 1"); fmt.Sprint(keys) != "[beds:1 beds:2 motd team:a:pos team:b:pos]" || strings.Contains(spelled, "secret") {
			t.Errorf("a scan gave %v, with cursors at %s", keys, spelled)
		}
		if keys, pages, _ := sign.scan("MATCH pay:* COUNT 1"); len(keys) > 0 || pages > 1 {
			t.Errorf("a scan of hidden keys gave %v in %d pages", keys, pages)
		}

		sign.expect("KEYS *t*", "[motd team:a:pos team:b:pos]")
		ward.expect("COPY pay:secret beds:9", "NOPERM", "RENAME motd beds:9", "NOPERM", "COPY motd log:3 REPLACE", "1", "FLUSHDB", "NOPERM")
		ward.expect("MULTI", "OK", "SET beds:1 0", "QUEUED", "DEL beds:2", "NOPERM", "EXEC", "EXECABORT", "WATCH pay:secret", "NOPERM",
			"ATOLL.EXEC 2 DEL beds:1", "NOPERM", "ATOLL.EXEC 3 CONFIG GET save", "NOPERM", "ATOLL.EXEC 2 GET beds:1 2 GET motd", "[4 hi]")
		for range 20 {
			if key := sign.ask("RANDOMKEY"); strings.Contains(key, "secret") || key == "nil" {
				t.Fatal(key)
			}
		}

		web := callerOf(t, m, node)
		web.expect(200, `"4"`, "GET /v1/keys/beds:1", "", basic("sign")...)
		web.expect(403, "NOPERM", "GET /v1/keys/pay:secret", "", basic("sign")...)
		web.expect(403, "NOPERM", "POST /v1/scripts", `{"script": "return redis.call('GET', KEYS[1])", "keys": ["pay:secret"]}`, basic("sign")...)
		web.expect(403, "NOPERM", "PUT /v1/keys/beds:1", "0", basic("sign")...)
		web.expect(200, "", "GET /v1/status", "", basic("sign")...)
		if list := web.expect(200, "team:b:pos", "GET /v1/keys?prefix=team", "", basic("sign")...); strings.Contains(list.body, "secret") {
			t.Error(list.body)
		}
		events := web.watch("team:a", basic("sign")...)
		events.expect(`value {"key":"team:a:pos"`, "synced")
		sign.expect("PSUBSCRIBE __keyspace@0__:*", "[psubscribe")
		admin.expect("SET team:a:secret 3", "OK", "SET team:a:pos 1", "OK")
		events.expect(`value {"key":"team:a:pos"`)
		sign.hears("[pmessage __keyspace@0__:* __keyspace@0__:team:a:pos")
	}

	idle, listening := appAt(t, m, meshtest.Cache, "ward"), appAt(t, m, meshtest.Keeper, "sign")
	listening.expect("SUBSCRIBE __keyspace@0__:motd", "[subscribe")
	admin.expect("FLUSHALL", "NOPERM", "ACL SETUSER ward -get +flushdb", "OK")
	idle.expect("GET beds:1", "NOPERM", "FLUSHDB", "OK", "KEYS *", "[motd]")
	appAt(t, m, meshtest.Cache, "").expect("EXISTS log:1 beds:1 pay:secret", "1")
	admin.expect("ACL SETUSER sign resetchannels -atoll.mesh", "OK", "ACL DELUSER ward nobody", "1")
	idle.hears("EOF")
	listening.hears("EOF")
	callerOf(t, m, meshtest.Cache).expect(401, "NOAUTH", "GET /v1/keys/beds:1", "", basic("ward")...)
	callerOf(t, m, meshtest.Cache).expect(401, "NOAUTH", "GET /v1/keys/beds:1", "", basic("unknown")...)
	callerOf(t, m, meshtest.Cache).expect(403, "NOPERM", "GET /v1/status", "", basic("sign")...)
}

func TestARevocationOutlastsAMergeAndACrash(t *testing.T) {
	m := meshtest.Start(t)
	base, camp := appAt(t, m, meshtest.Cache, ""), appAt(t, m, "camp-1", "")
	base.expect("ACL SETUSER ana on >ana123 ~* +get", "OK")
	ana := appAt(t, m, "camp-0", "ana")
	m.Split(t)
	base.expect("ACL SETUSER ana off", "OK")
	camp.expect("ACL SETUSER ana on +set", "OK", "ACL SETUSER bo on >bo123 ~* +get", "OK")
	ana.expect("SET k 1", "OK")
	m.Fault(t, "{do: heal}")
	ana.hears("EOF")
	meshtest.Await(t, "base to learn of bo", func() bool { return base.ask("ACL USERS") == "[ana bo default]" })
	base.expect("ACL SETUSER default off", "OK")

	// Alone, it has only its disk to go by.
	m.Fault(t, "{do: kill, node: camp-1}")
	m.Fault(t, "{do: split, sides: [[camp-1], [rest]]}")
	m.Fault(t, "{do: start, node: camp-1}")
	secret, err := os.ReadFile(filepath.Join(m.Dir, "secret"))
	meshtest.Must(t, err)
	appAt(t, m, "camp-1", "").expect("GET k", "NOAUTH", "AUTH ana ana123", "WRONGPASS", "AUTH bo bo123", "OK")
	appAt(t, m, "base-0", "").expect("AUTH atoll.rescue wrong", "WRONGPASS", "AUTH atoll.rescue "+string(secret), "OK",
		"GET k", "NOPERM", "ACL SETUSER default on", "OK", "RESET", "RESET", "GET k", "1")
}

func TestANodeThatMissedARevocationSavesNoWriteForThatUser(t *testing.T) {
	m := meshtest.Start(t)
	admin := appAt(t, m, "base-0", "")
	admin.expect("ACL SETUSER ana on >ana123 ~* +set", "OK")
	m.Fault(t, "{do: kill, node: camp}")
	admin.expect("ACL SETUSER ana -set", "OK")
	m.Fault(t, "{do: link, name: radio, rtt: 120ms}")
	m.Fault(t, "{do: start, node: camp-0}")
	if got := appAt(t, m, "camp-0", "ana").ask("SET k 1"); !strings.HasPrefix(got, "NOPERM") && !strings.HasPrefix(got, "TRYAGAIN") {
		t.Error(got)
	}
}

func TestTheDashboardSaysWhichRightItsUserLacks(t *testing.T) {
	m := meshtest.Start(t)
	appAt(t, m, "base-0", "").expect("ACL SETUSER default -atoll.mesh", "OK")
	b := openTab(t)
	b.do(chromedp.Navigate(callerOf(t, m, "base-0").base))
	b.shows("body:not(.outdated) #verdict", "You may not see the mesh")
}
