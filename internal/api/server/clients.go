package server

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A card is what other connections may know of one. It is brought up to date before each reply is sent.
type card struct {
	mu sync.Mutex
	cardFacts
}

type cardFacts struct {
	labels
	user                string
	proto               int64
	subs, psubs, ssubs  int
	multi               int // commands queued, or -1
	queuedBytes, unsent int
	isBlocked           bool
}

// labels are the facts that the connection keeps only for its card.
type labels struct {
	name, libName, libVersion string
	lastCommand               *command
	activeAt                  time.Duration
}

func (c *conn) updateCard() {
	f := cardFacts{labels: c.labels, user: c.user.Name, proto: c.proto(), multi: -1, queuedBytes: c.queuedBytes, unsent: c.sock.unsent()}
	if s := c.subscriptions; s != nil {
		f.subs, f.psubs, f.ssubs = len(s.channels), len(s.patterns), len(s.shards)
	}
	f.isBlocked = c.blocking != nil && c.blocking.cmd != nil
	if c.tx != nil && c.tx.open {
		f.multi = len(c.tx.commands)
	}
	c.card.mu.Lock()
	c.card.cardFacts = f
	c.card.mu.Unlock()
}

// A listed connection is another's, or the asker's own.
type listed struct {
	conn *conn
	cardFacts
}

func (l listed) kind() string {
	if l.subs+l.psubs+l.ssubs > 0 {
		return "pubsub"
	}
	return "normal"
}

func (l listed) line(now time.Duration) string {
	flags, last := "N", "NULL"
	if l.kind() == "pubsub" {
		flags = "P"
	} else if l.multi >= 0 {
		flags = "x"
	} else if l.isBlocked {
		flags = "b"
	}
	if l.lastCommand != nil {
		last = l.lastCommand.name
	}
	return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=%s db=0 sub=%d psub=%d ssub=%d multi=%d qbuf=%d omem=%d cmd=%s user=%s resp=%d lib-name=%s lib-ver=%s\n",
		l.conn.id, l.conn.sock.remote, l.conn.sock.local, l.name, l.age(), max(0, now-l.activeAt)/time.Second, flags,
		l.subs, l.psubs, l.ssubs, l.multi, l.queuedBytes, l.unsent, last, l.user, l.proto, l.libName, l.libVersion)
}

func (l listed) age() int64 { return int64(time.Since(l.conn.sock.born).Seconds()) }

// listClients gives this node's connections that pass all the filters, oldest first.
func (c *conn) listClients(filters []func(listed) bool) (all []listed) {
	c.updateCard()
	c.server.each(func(other *conn) {
		other.card.mu.Lock()
		l := listed{other, other.card.cardFacts}
		other.card.mu.Unlock()
		if !other.sock.broken.Load() && !slices.ContainsFunc(filters, func(passes func(listed) bool) bool { return !passes(l) }) {
			all = append(all, l)
		}
	})
	slices.SortFunc(all, func(a, b listed) int { return cmp.Compare(a.conn.id, b.conn.id) })
	return all
}

// clientFilters reads the filters of CLIENT LIST and KILL.
func (c *conn) clientFilters(words []string, skipMe bool) (filters []func(listed) bool, refusal string) {
	for ; len(words) >= 2; words = words[2:] {
		var filter func(listed) bool
		value, lower := words[1], strings.ToLower(words[1])
		switch number, err := strconv.ParseInt(value, 10, 64); strings.ToLower(words[0]) {
		case "id":
			if err != nil || number < 1 {
				return nil, "ERR client-id should be greater than 0"
			}
			ids := []int64{number}
			for ; len(words) > 2; words = words[1:] {
				if number, err = strconv.ParseInt(words[2], 10, 64); err != nil {
					break
				}
				ids = append(ids, number)
			}
			filter = func(l listed) bool { return slices.Contains(ids, l.conn.id) }
		case "maxage":
			if err != nil || number < 1 {
				return nil, "ERR maxage should be greater than 0"
			}
			filter = func(l listed) bool { return l.age() >= number }
		case "type":
			if !slices.Contains([]string{"normal", "pubsub", "master", "primary", "replica", "slave"}, lower) {
				return nil, "ERR Unknown client type '" + excerpt([]byte(value)) + "'"
			}
			filter = func(l listed) bool { return l.kind() == lower }
		case "user":
			if c.server.User(value) == nil {
				return nil, "ERR No such user '" + excerpt([]byte(value)) + "'"
			}
			filter = func(l listed) bool { return l.user == value }
		case "addr":
			filter = func(l listed) bool { return l.conn.sock.remote.String() == value }
		case "laddr":
			filter = func(l listed) bool { return l.conn.sock.local.String() == value }
		case "name":
			filter = func(l listed) bool { return l.name == value }
		case "skipme":
			if skipMe = lower == "yes"; skipMe || lower == "no" {
				continue
			}
		}
		if filters = append(filters, filter); filter == nil {
			break
		}
	}
	if len(words) > 0 {
		return nil, errSyntax
	}
	return append(filters, func(l listed) bool { return !skipMe || l.conn != c }), ""
}

func (c *conn) client(args [][]byte) {
	switch sub, rest := args[1], texts(args[2:]); {
	case named(sub, "id") && len(rest) == 0:
		c.out.Int(c.id)
	case named(sub, "getname") && len(rest) == 0:
		c.out.Value([]byte(c.name), c.name != "")
	case named(sub, "setname") && len(rest) == 1:
		if c.setName(args[2]) {
			c.out.Status("OK")
		}
	case named(sub, "setinfo") && len(rest) == 2 && named(args[2], "lib-name", "lib-ver"):
		c.setLibrary(args[2], args[3])
	case named(sub, "info") && len(rest) == 0:
		c.updateCard()
		c.out.Verbatim(listed{c, c.card.cardFacts}.line(c.now))
	case named(sub, "list"):
		c.describeClients(rest)
	case named(sub, "kill") && len(rest) == 1:
		if killed, _ := c.killClients([]string{"addr", rest[0], "skipme", "no"}); killed > 0 {
			c.out.Status("OK")
		} else {
			c.out.Error("ERR No such client")
		}
	case named(sub, "kill") && len(rest) > 1:
		if killed, refusal := c.killClients(rest); refusal != "" {
			c.out.Error(refusal)
		} else {
			c.out.Int(int64(killed))
		}
	default:
		c.unknownSubcommand(sub)
	}
}

func (c *conn) setLibrary(which, value []byte) {
	if !isOneWord(value) {
		c.out.Error("ERR " + string(which) + " cannot contain spaces, newlines or special characters.")
		return
	}
	if c.library = true; named(which, "lib-name") {
		c.libName = excerpt(value)
	} else {
		c.libVersion = excerpt(value)
	}
	c.out.Status("OK")
}

func isOneWord(text []byte) bool {
	return !slices.ContainsFunc(text, func(char byte) bool { return char < '!' || char > '~' })
}

func (c *conn) describeClients(words []string) {
	filters, refusal := c.clientFilters(words, false)
	if refusal != "" {
		c.out.Error(refusal)
		return
	}
	c.leave() // thousands of lines would hold up the node's loop
	var text strings.Builder
	for _, l := range c.listClients(filters) {
		text.WriteString(l.line(c.now))
	}
	c.out.Verbatim(text.String())
}

func (c *conn) killClients(words []string) (killed int, refusal string) {
	filters, refusal := c.clientFilters(words, true)
	if refusal != "" {
		return 0, refusal
	}
	c.leave()
	chosen := c.listClients(filters)
	for _, l := range chosen {
		if l.conn == c {
			c.ended = true // after its reply
		} else {
			l.conn.sock.abort()
		}
	}
	return len(chosen), ""
}
