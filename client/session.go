package client

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"atoll/internal/api/written"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

// memory is all that the session has seen. A node may die at any moment, so the
// client gives no answer to the app before a token that covers it is in here.
type memory struct {
	mu   sync.Mutex
	seen session.Token
	mesh uint32
	text string // of seen; empty before the first token

	lostFloor int64
	lost      []*loss // the last, for heldUp
	feared    []*loss // of cancelled calls; never changed in place
}

// Token stands for all that the session has seen or saved. Give it to
// [Options] or [Client.Resume], or to ATOLL.SESSION from any other client, to
// carry the session on there. It needs no node, and is empty for a new session.
func (c *Client) Token() string {
	c.session.mu.Lock()
	defer c.session.mu.Unlock()
	if len(c.session.feared) == 0 {
		return c.session.text
	}
	seen := c.session.seen
	for _, l := range c.session.feared {
		seen = l.after(seen)
	}
	return string(seen.Text(c.session.mesh))
}

// token is Token for the client's own calls, which wait for the cancelled writes that concern them.
func (m *memory) token() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.text
}

// Resume makes the session take on all that another one has seen. It changes
// nothing if the token is empty, damaged or known to be from another mesh.
func (c *Client) Resume(token string) error { return c.session.join(token, true) }

// floor is the last floor for all keys that this client's own lost writes have set.
func (m *memory) floor() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lostFloor
}

// blank reports that the session has seen no record.
func (m *memory) blank() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.seen.There)+len(m.seen.Elsewhere) == 0
}

// join takes on a token. If the app is not shown what it covers, only the order of writes is kept.
func (m *memory) join(token string, shown bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if token == "" || token == m.text {
		return nil
	}
	more, mesh, err := session.Parse([]byte(token))
	if err == nil && m.text != "" && mesh != m.mesh {
		err = session.ErrOtherMesh
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	if !shown {
		more = session.Token{ID: more.ID, Floor: more.Floor, Seal: more.Seal, Keys: more.Keys, Overwrites: more.Overwrites.Unsettled(), Node: more.Node, Left: more.Left}
	}
	m.seen, m.mesh = m.seen.Join(more), mesh
	m.text = string(m.seen.Text(m.mesh))
	return nil
}

// A loss is the writes that a connection has left unanswered.
type loss struct {
	ifLost                     string
	keys, retimed, overwritten [][]byte // the first are sorted
	created                    [][]byte
	ids                        [][]byte      // the keys of those that the app chose, and so may send again to any island
	anyKey                     bool          // one of them is of an unknown kind, and may write keys that it does not name
	at                         time.Time     // when it became final
	settled                    chan struct{} // see linger
}

func lossOf(ifLost string, calls []*call) *loss {
	l := &loss{ifLost: ifLost}
	for _, k := range calls {
		if k.kind != read {
			words := wordsOf(k.command)
			keys, retimed, overwritten := written.Keys(words)
			l.retimed, l.created = append(l.retimed, retimed...), append(l.created, written.Creates(words)...)
			l.keys, l.overwritten, l.anyKey = append(l.keys, keys...), append(l.overwritten, overwritten...), l.anyKey || k.kind != write
		}
		if k.ownID {
			l.ids = append(l.ids, record.KeyOfID([]byte(k.id)))
		}
	}
	slices.SortFunc(l.keys, bytes.Compare)
	return l
}

// wordsOf is a copy of a command as its node gets it.
func wordsOf(command []any) (words [][]byte) {
	for _, arg := range command {
		words = append(words, fmt.Append(nil, withStrings(arg)))
	}
	return words
}

// after puts a session's next writes above the lost ones.
func (l *loss) after(seen session.Token) session.Token {
	bound, _, err := session.Parse([]byte(l.ifLost))
	if err != nil {
		return seen
	}
	if l.anyKey {
		seen = seen.Lost(bound)
	} else if len(l.keys) > 0 {
		seen = seen.Lost(bound, l.keys...)
	}
	for _, id := range l.ids {
		seen = seen.Attempted(id, bound.Floor)
	}
	return seen.Retimed(l.retimed...).Overwrote(l.overwritten...).Created(l.created...).Changed(l.keys...)
}

func (m *memory) lose(l *loss) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l.at = time.Now()
	m.lost = append(slices.DeleteFunc(m.lost, func(old *loss) bool { return l.at.Sub(old.at) > heldFor }), l)
	before := m.seen.Floor
	if m.seen = l.after(m.seen); m.seen.Floor > before {
		m.lostFloor = m.seen.Floor
	}
	m.text = string(m.seen.Text(m.mesh))
}
