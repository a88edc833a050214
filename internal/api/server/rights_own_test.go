package server

import (
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

func TestEveryOwnCommandSaysWhatItStandsFor(t *testing.T) {
	f, mesh, _ := startWithAna(t)
	mesh.setAna(t, "-@string -@hash -@set -@sortedset -@stream -@keyspace -@admin -@transaction")
	for name, line := range everyCommand() {
		if _, listed := standsFor[name]; listed != strings.HasPrefix(name, "atoll.") {
			t.Errorf("%s: in standsFor: %v", name, listed)
		} else if cmd := byName[name]; listed && cmd.kind == write && name != "atoll.once" && name != "atoll.outcome" {
			if refusalFor(f.server.User("ana"), cmd, argsOfLine(line)) == "" {
				t.Errorf("%s writes for a user who may use no type", name)
			}
		}
	}
}

func TestOwnCommandsKeepToTheCategoryOfEachType(t *testing.T) {
	for kind, category := range map[string]string{"string": "@string", "hash": "@hash", "set": "@set", "zset": "@sortedset", "stream": "@stream"} {
		version, lines := "v@"+kind+":61", []string{"atoll.membersat k " + kind + " 1 a", "atoll.load k " + kind + " set 0 a 1", "atoll.once id atoll.load k " + kind + " set 0 a 1"}
		if kind == "string" {
			version, lines = "v", []string{"atoll.watch k", "atoll.shares k", "atoll.get k", "atoll.peek k", "atoll.fill k 1", "atoll.take k 1"}
		}
		lines = append(lines, "atoll.carryout id 0", "atoll.carryin id 0 data", "atoll.restoreif k v "+version, "atoll.addconflict k "+version+" time node",
			"atoll.restore k "+version, "atoll.restoreloser k "+version, "atoll.dismiss k "+version, "atoll.conflicts k", "atoll.dump k", "atoll.dumpat k 1")
		f, mesh, _ := startWithAna(t)
		for _, line := range lines {
			args := argsOfLine(line)
			for rules, want := range map[string]bool{"-@geo": true, "-" + category: false, "-@all +" + strings.Replace(string(args[0]), "once", "load", 1): true} {
				mesh.setAna(t, "+@all "+rules)
				c := new(conn)
				c.user = f.server.User("ana")
				refusal := refusalFor(c.user, find(args[0]), args)
				if refusal == "" && find(args[0]).history != nil {
					refusal = c.refusalToShow(args[0], store.Info{Conflicts: []record.Conflict{{Version: version}}})
				}
				if (refusal == "") != want {
					t.Errorf("%s, with %s: %q", line, rules, refusal)
				}
			}
		}
	}
}

func TestADumpIsJudgedByWhatItFindsAndAReclaimAsAWriteOff(t *testing.T) {
	_, mesh, ana := startWithAna(t)
	mesh.setAna(t, "-@all +@read +@write -@hash")
	ana.script("ATOLL.DUMP a", "[1 [] nil]", "ATOLL.RECLAIM a n2", "-NOPERM...")
	mesh.setAna(t, "-@string")
	ana.script("ATOLL.DUMP a", "-NOPERM...")
	mesh.setAna(t, "+atoll.dump -get")
	ana.script("ATOLL.DUMP a", "[1 [] nil]")
	mesh.setAna(t, "-@string")
	ana.script("ATOLL.DUMP a", "-NOPERM...")
}

func TestNoCategoryBringsBackACommandThatNeedsItsName(t *testing.T) {
	f, mesh, _ := startWithAna(t)
	for _, cmd := range commands {
		in := append(slices.Clone(catalogue()[cmd.name]), "@all")
		for i := 0; cmd.byName && i < len(in)*len(in); i++ {
			steps := []string{"+" + cmd.name, "-" + in[i/len(in)], "+" + in[i%len(in)]}
			for _, edits := range [][]string{steps, {strings.Join(steps, " ")}} {
				for _, rules := range edits {
					mesh.setAna(t, rules)
				}
				if f.server.User("ana").MayRun(cmd.name) {
					t.Errorf("%q grants it", edits)
				}
			}
		}
	}
}

func TestAWriteThatShowsNoValueNeedsNoRightToRead(t *testing.T) {
	f, mesh, _ := startWithAna(t)
	mesh.setAna(t, "resetkeys %W~log")
	for line, want := range map[string]bool{"ltrim log 0 9": true, "lset log 0 a": true, "lrem log 0 a": true, "linsert log before a b": true,
		"lpushx log a": true, "xtrim log maxlen 5": true, "append log a": true, "atoll.exec 4 ltrim log 0 9": true, "atoll.exec 2 lpop log": false, "ltrim other 0 9": false, "lpop log": false, "lmove log log left left": false} {
		args := argsOfLine(line)
		if cmd, _ := lookup(args); (refusalFor(f.server.User("ana"), cmd, args) == "") != want {
			t.Errorf("%s should be allowed: %v", line, want)
		}
	}
}
