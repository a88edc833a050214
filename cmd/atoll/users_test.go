package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gomodule/redigo/redis"

	"atoll/test/drill/meshtest"
)

func TestAnImportThatLacksARightSaysWhoCanFinishIt(t *testing.T) {
	addr := meshtest.Start(t).Addr("base-0")
	admin, err := redis.Dial("tcp", addr)
	meshtest.Must(t, err)
	defer admin.Close()
	_, err = admin.Do("ACL", "SETUSER", "display", "on", "nopass", "~*", "+@read")
	meshtest.Must(t, err)
	user{t, addr}.expectFailure("as a user with that right", "import", fileWith(t, "beds.csv", "key,value\nbeds,1\n"), "--user", "display")
}

func TestABackupsUsersComeBackOnlyIfAskedFor(t *testing.T) {
	addr := meshtest.Start(t).Addr("base-0")
	admin, err := redis.Dial("tcp", addr)
	meshtest.Must(t, err)
	defer admin.Close()
	acl := func(words string) string {
		reply, err := admin.Do("ACL", redis.Args{}.AddFlat(strings.Fields(words))...)
		meshtest.Must(t, err)
		return fmt.Sprintf("%s", reply)
	}
	acl("SETUSER display on >secret %R~beds:* &news +@read -keys")
	acl("SETUSER reader on nopass ~* +@all -acl")
	acl("SETUSER default -acl|setuser")
	u, file, before := user{t, addr}, filepath.Join(t.TempDir(), "backup.atoll"), acl("LIST")
	u.run("backup", file, "--user", "reader")
	u.run("backup", file, "--force")

	u.addr = meshtest.Start(t).Addr("base-0")
	admin, err = redis.Dial("tcp", u.addr)
	meshtest.Must(t, err)
	defer admin.Close()
	if out := u.run("restore", file); !strings.Contains(out, "--users") || acl("USERS") != "[default]" {
		t.Errorf("a plain restore said %q, and left %s", out, acl("USERS"))
	}
	if u.run("restore", file, "--users"); acl("LIST") != before {
		t.Errorf("got %s, want %s", acl("LIST"), before)
	}
}

func TestARestoreBringsAllUsersOrWritesNoKey(t *testing.T) {
	fill := func(prefix string, count int) (user, redis.Conn) {
		addr := meshtest.Start(t).Addr("base-0")
		admin, err := redis.Dial("tcp", addr)
		meshtest.Must(t, err)
		t.Cleanup(func() { admin.Close() })
		for i := range count {
			_, err := admin.Do("ACL", "SETUSER", fmt.Sprint(prefix, i), "on", "nopass", "%R~"+strings.Repeat("k", 16200))
			meshtest.Must(t, err)
		}
		return user{t, addr}, admin
	}
	u, admin := fill("display", 4)
	file := filepath.Join(t.TempDir(), "backup.atoll")
	_, err := admin.Do("SET", "beds", 12)
	meshtest.Must(t, err)
	u.run("backup", file)

	u, admin = fill("other", 1)
	expect := func(users, keys int) {
		t.Helper()
		names, _ := redis.Strings(admin.Do("ACL", "USERS"))
		if found, err := redis.Int(admin.Do("EXISTS", "beds")); err != nil || len(names) != users || found != keys {
			t.Errorf("the mesh has %v, and %d keys: %v", names, found, err)
		}
	}
	u.expectFailure("No key was written", "restore", file, "--users")
	expect(2, 0)
	_, err = admin.Do("ACL", "DELUSER", "other0")
	meshtest.Must(t, err)
	u.run("restore", file, "--users")
	expect(5, 1)
}

func TestALimitedUsersBackupSaysSo(t *testing.T) {
	u := user{t, meshtest.Start(t).Addr("base-0")}
	u.script("ACL SETUSER app on nopass ~pub:* ~[A-Z2-7]* +@all", "OK")
	for prefix, want := range map[string]bool{"": true, "p": true, "pub:": false} {
		var notes strings.Builder
		root := newRootCommand()
		root.SetArgs([]string{"backup", filepath.Join(t.TempDir(), "backup.atoll"), "--prefix", prefix, "--user", "app", "--resp", u.addr})
		root.SetErr(&notes)
		meshtest.Must(t, root.ExecuteContext(t.Context()))
		if strings.Contains(notes.String(), "only the keys") != want {
			t.Errorf("with prefix %q: %s", prefix, &notes)
		}
	}
}
