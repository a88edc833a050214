package server

import (
	"cmp"
	"sync"

	"atoll/internal/api/lua"
	"atoll/internal/data/record"
)

const (
	maxScriptsBytes = 64 << 20
	scriptOverhead  = 128
)

// scripts has a node's sources, by name. It never drops one from SCRIPT LOAD. Those from EVAL have room
// of their own, and once they have filled it, the half that was used least lately goes.
type scripts struct {
	room int

	mu          sync.Mutex
	loaded      map[string]string
	loadedBytes int
	evaluated   shelf[string]
}

// scriptRoom is for a node that may use so much memory, or 0 if that is not known.
func scriptRoom(memory int64) int {
	return int(min(cmp.Or(memory/16, maxScriptsBytes), maxScriptsBytes))
}

func (s *scripts) get(name string) (source string, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if source, ok = s.loaded[name]; !ok {
		source, ok = s.evaluated.renew(name)
	}
	return source, ok
}

func (s *scripts) remember(name, source string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.evaluated.room = s.room / 2
	s.evaluated.remove(name)
	s.evaluated.put(name, source)
}

// load reports false if there is no room.
func (s *scripts) load(name, source string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, has := s.loaded[name]; has {
		return true
	} else if s.loadedBytes+len(source)+scriptOverhead > s.room {
		return false
	} else if s.loaded == nil {
		s.loaded = map[string]string{}
	}
	s.evaluated.remove(name)
	s.loaded[name], s.loadedBytes = source, s.loadedBytes+len(source)+scriptOverhead
	return true
}

func (s *scripts) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loaded, s.loadedBytes, s.evaluated = nil, 0, shelf[string]{}
}

// ownScripts is what a transaction's SCRIPT commands will have done. They run with its reply, which is after its scripts.
type ownScripts struct {
	sources map[string][]byte
	flushed bool
}

// after follows any of its commands. s may be nil.
func (s *ownScripts) after(q *queued) *ownScripts {
	for i := range q.cmd.parts {
		s = s.after(&q.cmd.parts[i])
	}
	if q.cmd.name != "script" {
		return s
	}
	args := q.args
	if flushes := isScriptFlush(args); s == nil || flushes {
		s = &ownScripts{map[string][]byte{}, flushes}
	}
	if named(args[1], "load") && len(args) == 3 {
		s.sources[lua.NameOf(args[2])] = args[2]
	}
	return s
}

func isScriptFlush(args [][]byte) bool {
	return named(args[1], "flush") && (len(args) == 2 || len(args) == 3 && named(args[2], "sync", "async"))
}

// supply gives a command's script its source. It reports false if the transaction has dropped that.
func (s *ownScripts) supply(ops []record.Op) bool {
	if len(ops) == 0 || ops[len(ops)-1].Kind != record.Script {
		return true
	}
	op := &ops[len(ops)-1]
	if name := string(op.ScriptName()); op.Match == nil {
		op.Match = s.sources[name]
	} else {
		s.sources[name] = op.Match
	}
	return op.Match != nil || !s.flushed
}
