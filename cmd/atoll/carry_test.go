package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"atoll/internal/data/secret"
	"atoll/test/drill/meshtest"
)

// ask gives the reply to a Redis command, or its error, as text.
func (u user) ask(command string) string {
	c := redis.NewClient(&redis.Options{Addr: u.addr, MaxRetries: -1, Protocol: 2})
	defer c.Close()
	var words []any
	for word := range strings.FieldsSeq(command) {
		words = append(words, word)
	}
	reply, err := c.Do(u.t.Context(), words...).Result()
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(reply)
}

// script takes commands, each followed by the start of its reply.
func (u user) script(lines ...string) {
	u.t.Helper()
	for i := 0; i < len(lines); i += 2 {
		if got := u.ask(lines[i]); !strings.HasPrefix(got+" ", lines[i+1]+" ") {
			u.t.Fatalf("%s gave %q, want %q", lines[i], got, lines[i+1])
		}
	}
}

// readWith reads a key in a session that has a token.
func (u user) readWith(token, key string) string {
	c := redis.NewClient(&redis.Options{Addr: u.addr, MaxRetries: -1, PoolSize: 1})
	defer c.Close()
	c.Do(u.t.Context(), "ATOLL.SESSION", token)
	return fmt.Sprint(c.Get(u.t.Context(), key).Result())
}

func TestCarryingAFileEachWay(t *testing.T) {
	t.Parallel()
	m, file := meshtest.Start(t), filepath.Join(t.TempDir(), "camp.atoll")
	base, camp := user{t, m.Addr(meshtest.Cache)}, user{t, m.Addr("camp-1")}
	base.script("MSET beds 70 closed yes lead Ana", "OK", "ACL SETUSER gone on nopass ~* +@all", "OK",
		"ACL SETUSER app on nopass ~* +@all -@admin", "OK", "ACL SETUSER ward on nopass ~beds +@all", "OK")
	camp.await("70", "get", "beds")
	m.Split(t)
	camp.await("OK", "set", "lead", "Bo")
	base.await("OK", "set", "lead", "Cy")
	camp.script("DECRBY beds 1", "69", "DEL closed", "1", "HSET team radio 7", "1", "SET pass yes EX 3600", "OK", "ACL DELUSER gone", "1", "ATOLL.ONCE meal INCR meals", "1")
	base.script("DECRBY beds 10", "60", "HSET team lead Ana", "1", "ATOLL.ONCE meal INCR meals", "1")
	session := redis.NewClient(&redis.Options{Addr: camp.addr, PoolSize: 1})
	defer session.Close()
	meshtest.Must(t, session.Set(t.Context(), "note", "mine", 0).Err())
	token := fmt.Sprint(session.Do(t.Context(), "ATOLL.SESSION").Val())

	camp.run("carry", "out", file)
	camp.expectFailure("--force", "carry", "out", file)
	rival := make(chan error)
	go func() { _, err := camp.try("", "carry", "out", "-"); rival <- err }()
	whole := camp.run("carry", "out", "-")
	meshtest.Must(t, <-rival)
	for _, name := range []string{"app", "ward"} {
		camp.expectFailure("NOPERM", "carry", "out", "-", "--user", name)
		base.expectFailure("NOPERM", "carry", "in", file, "--user", name)
	}
	for want, content := range map[string]string{"cut short": whole[:len(whole)-1], "damaged": whole + "\n", "not made by": "key,value\n"} {
		base.expectFailure(want, "carry", "in", fileWith(t, "bad", content))
	}
	base.script("GET beds", "60", "ACL USERS", "[app default gone ward]")
	if got := base.readWith(token, "note"); !strings.Contains(got, "STALE") {
		t.Errorf("ahead of its file, a session read %q", got)
	}

	merged := []string{"MGET beds closed lead pass", "[59 <nil> Cy yes]", "HGETALL team", "[lead Ana radio 7]", "ACL USERS", "[app default ward]", "EXPIRE pass 1 NX", "0"}
	for range 2 {
		base.run("carry", "in", file)
		user{t, m.Addr("base-3")}.script(merged...)
	}
	if got := base.readWith(token, "note"); !strings.Contains(got, "mine") {
		t.Errorf("behind its file, a session read %q", got)
	}
	base.expect("Bo", "conflicts")
	_, err := camp.try(base.run("carry", "out", "-"), "carry", "in", "-")
	meshtest.Must(t, err)
	camp.script(merged...)

	m.Fault(t, "{do: heal}")
	for _, u := range []user{base, camp} {
		u.await("7 of 7 nodes", "status")
		u.script(merged...)
		u.await("1", "get", "meals")
	}
}

func TestSitesThatNeverMetLearnOfEachOtherByAFile(t *testing.T) {
	site := func(name, secretFile string) user {
		dir, flags := t.TempDir(), append([]string{"--site", name, "--secret-file", secretFile}, anyLoopbackPorts...)
		meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dir, "--id", name+"-0", "--secret-file", secretFile)())
		first := serveNode(t, append(flags, "--dir", dir)...)
		serveNode(t, append(flags, "--dir", t.TempDir(), "--id", name+"-1", "--seed", first.mesh)...)
		u := user{t, first.Options().Addr}
		u.await("OK", "set", name, "open")
		u.script("INCR beds", "1")
		return u
	}
	ours := fileWith(t, "secret", string(secret.First()))
	north, south, foreign := site("north", ours), site("south", ours), site("foreign", fileWith(t, "secret", string(secret.First())))
	file := fileWith(t, "north.atoll", north.run("carry", "out", "-"))
	foreign.expectFailure("another mesh", "carry", "in", file)
	foreign.script("GET beds", "1")
	south.run("carry", "in", file)
	south.script("MGET beds north south", "[2 open open]")
	north.await("4 of 4 nodes", "status") // here there is a path, and the file has named its other end
}
