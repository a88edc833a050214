package order_test

import (
	"fmt"
	"testing"

	"atoll/internal/api/server"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

func siteAfter(t *testing.T, commands ...string) order.Site {
	s := order.NewSite(1, startAt, server.NewScripts())
	for _, command := range commands {
		s.Run(startAt, firstNode, opsOf(t, command))
	}
	return s
}

func historyOf(s order.Site, key string) (values []string) {
	for _, conflict := range s.Store().Inspect([]byte(key)).Conflicts {
		values = append(values, string(conflict.Value))
	}
	return values
}

func TestAScriptRunsWholeUnlessItWritesAShieldedKey(t *testing.T) {
	for call, runs := range map[string]bool{
		"'GET', 'j'": true, "'SET', 'j', 'old', 'NX'": true, "'HGET', 'k', 'f'": true, "'HGETALL', 'k'": true, "'HDEL', 'k', 'none'": true,
		"'SET', 'j', 'old'": false, "'INCR', 'j'": false, "'DEL', 'k'": false, "'HSET', 'k', 'f', 'old'": false, "'RENAME', 'i', 'j'": false, "'EXPIRE', 'j', 9": false,
	} {
		s := siteAfter(t, "SET i 0", "SET j 2", "HSET k f new")
		want := factsOf(s)
		ops := server.EvalOps(fmt.Sprintf("redis.call('INCR', 'i') redis.call(%s)", call), 3, []byte("i"), []byte("j"), []byte("k"))
		ops[1].Kind, ops[2].Kind = record.Read, record.Read
		if runs {
			want["i"] = "1"
		}
		if saved := s.Run(startAt+10, firstNode, ops); saved != runs || fmt.Sprint(factsOf(s)) != fmt.Sprint(want) {
			t.Errorf("%s: saved is %v, and it leaves %v", call, saved, factsOf(s))
		}
	}
}

func TestAValueThatWasLeftOutIsAConflictUnlessItsKeyShowsIt(t *testing.T) {
	field := record.AppendRowKey(nil, record.TypeHash, []byte("k"), "f")
	for before, want := range map[string]int{"SET k new": 2, "SET k old": 0, "DEL k": 2, "HSET k f new": 2, "HSET k f old": 0} {
		s, key := siteAfter(t, before), []byte("k")
		shown := fmt.Sprint(factsOf(s))
		if before[0] == 'H' {
			key = field
		}
		for number := range uint64(2) { // in one millisecond
			op, _ := record.AdoptOp(key, record.Conflict{Value: []byte("old"), Stamp: startAt + 5, Version: record.VersionOfLeftOut(startAt+5, 1<<62+number)})
			op.Cond = record.Derived
			s.Run(startAt+10, firstNode, []record.Op{op})
		}
		if history := historyOf(s, "k"); len(history) != want || fmt.Sprint(factsOf(s)) != shown {
			t.Errorf("after %s the history has %q, beside %v", before, history, factsOf(s))
		}
	}
}

func TestAStoreThatComesLastKeepsOnlyTheMembersThatItChanges(t *testing.T) {
	for _, c := range []struct {
		source, rival, store string
		want                 int
	}{
		{"SADD j a b c", "SUNIONSTORE k j", "SUNIONSTORE k j", 0},
		{"SADD j a b c", "SADD k a d", "SUNIONSTORE k j", 1},
		{"ZADD j 1 a 2 b", "ZADD k 1 a 5 b", "ZUNIONSTORE k 1 j", 1},
		{"HSET j f 1 g 2", "HSET k f 1 g 5", "COPY j k REPLACE", 1},
	} {
		s, ops := siteAfter(t, c.source, c.rival), opsOf(t, c.store)
		ops[0].Spared = record.Spared{Since: 1, OwnNodes: true}
		if s.Run(startAt+10, firstNode, ops); len(historyOf(s, "k")) != c.want {
			t.Errorf("%+v: the history has %q", c, historyOf(s, "k"))
		}
	}
}
