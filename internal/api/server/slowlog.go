package server

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/data/record"
)

const (
	slowSetting, slowLengthSetting = "slowlog-log-slower-than", "slowlog-max-len"
	// Unlike in Redis, a command's time includes its waits for other nodes, so the default is longer.
	defaultSlow                      = 500 * time.Millisecond
	defaultSlowLength, maxSlowLength = 128, 10000
	slowArgs                         = 32
)

// A slowLog has this node's latest slow commands.
type slowLog struct {
	micros, length atomic.Int64 // the settings

	mu      sync.Mutex
	entries []slowEntry // oldest first
	nextID  int64
}

type slowEntry struct {
	id, unix           int64
	took               time.Duration
	args               []string
	client, name, user string
}

// noteIfSlow follows the answer to k. Commands that are answered together have waited together, so only the first is logged.
func (c *conn) noteIfSlow(k *call) {
	l, took := &c.server.slow, c.now-k.arrived
	least := l.micros.Load()
	if least < 0 || took.Microseconds() < least || k.cmd == nil || k.cmd == queuedReply || least > 0 && c.loggedAt == c.now {
		return
	}
	c.loggedAt = c.now
	e := slowEntry{unix: time.Now().Unix(), took: took, args: loggedArgs(k), client: c.sock.remote.String(), name: c.name, user: c.user.Name}
	l.mu.Lock()
	defer l.mu.Unlock()
	e.id = l.nextID
	l.nextID++
	l.entries = append(l.entries, e)
	l.entries = l.entries[max(0, len(l.entries)-int(l.length.Load())):]
}

// loggedArgs shortens a command as Redis does. Those that can carry a password keep only their names.
func loggedArgs(k *call) (words []string) {
	cmd := k.cmd
	if cmd.name == "atoll.once" {
		cmd = cmp.Or(find(k.args[2]), cmd)
	}
	if cmd.open || cmd.name == "acl" || cmd.name == "config" || cmd.name == "exec" {
		return []string{k.cmd.name}
	}
	for i, arg := range k.args {
		if i == slowArgs-1 && len(k.args) > slowArgs {
			return append(words, fmt.Sprintf("... (%d more arguments)", len(k.args)-i))
		}
		word := excerpt(arg)
		if len(word) < len(arg) {
			word += fmt.Sprintf("... (%d more bytes)", len(arg)-len(word))
		}
		words = append(words, word)
	}
	return words
}

// visibleTo keeps the keys and values of others from a user who may not read all.
func (e *slowEntry) visibleTo(c *conn) bool { return c.user.ReadsAll() || e.user == c.user.Name }

func (c *conn) slowlog(args [][]byte) {
	l := &c.server.slow
	l.mu.Lock()
	defer l.mu.Unlock()
	visible := slices.DeleteFunc(slices.Clone(l.entries), func(e slowEntry) bool { return !e.visibleTo(c) })
	switch sub := args[1]; {
	case named(sub, "len") && len(args) == 2:
		c.out.Int(int64(len(visible)))
	case named(sub, "reset") && len(args) == 2:
		l.entries = slices.DeleteFunc(l.entries, func(e slowEntry) bool { return e.visibleTo(c) })
		c.out.Status("OK")
	case named(sub, "get") && len(args) == 2:
		c.listSlow(visible, []byte("10"))
	case named(sub, "get") && len(args) == 3:
		c.listSlow(visible, args[2])
	default:
		c.unknownSubcommand(sub)
	}
}

func (c *conn) listSlow(entries []slowEntry, count []byte) {
	most, ok := record.ParseInt(count)
	if !ok || most < -1 {
		c.out.Error("ERR count should be greater than or equal to -1")
		return
	}
	if most >= 0 {
		entries = entries[max(0, int64(len(entries))-most):]
	}
	c.out.Array(len(entries))
	for _, e := range slices.Backward(entries) {
		c.out.Array(6)
		c.out.Int(e.id)
		c.out.Int(e.unix)
		c.out.Int(e.took.Microseconds())
		c.textList(e.args)
		c.out.Text(e.client)
		c.out.Text(e.name)
	}
}

// setSlowLog is CONFIG SET for one of the log's settings.
func (c *conn) setSlowLog(setting, value []byte) {
	switch n, ok := record.ParseInt(value); {
	case ok && named(setting, slowSetting) && n >= -1:
		c.server.slow.micros.Store(n)
	case ok && named(setting, slowLengthSetting) && n >= 0 && n <= maxSlowLength:
		c.server.slow.length.Store(n)
	default:
		c.out.Error(fmt.Sprintf("ERR CONFIG SET failed: %s takes microseconds or -1, and %s takes 0 to %d", slowSetting, slowLengthSetting, maxSlowLength))
		return
	}
	c.out.Status("OK")
}
