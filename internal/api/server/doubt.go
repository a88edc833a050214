package server

import (
	"slices"
	"time"

	"atoll/internal/data/users"
	"atoll/internal/island/fresh"
)

// A node that may have missed a change of users serves nobody by its old table. It still takes a login that the table
// admits, since that shows nothing, and followRoster ends it if the news goes against it.

const (
	notReady = "this node is not ready: it has yet to learn the mesh's present users"

	// meetPoll is how often a held command looks whether the doubt is over.
	meetPoll = 10 * time.Millisecond
)

// Doubt says why the node may not know a user's present rights. Ask it before looking at them.
func (s *Server) Doubt(name string) users.Doubt { return s.doubt(name, s.backend.Now(), false) }

// doubt is stricter for ACL, which speaks of any user, and can make a moment's rights last.
func (s *Server) doubt(name string, now time.Duration, forACL bool) users.Doubt {
	if s.cfg.Users == nil {
		return users.Sure
	}
	wary := forACL || !s.logins.roster.Load().table.Empty()
	if !s.logins.settled.Load() {
		switch status := s.backend.Status(); {
		case status.Unmet:
			return users.Unmet
		case status.Seeking, status.Expecting && wary:
			return users.Waiting
		case status.Members > 1, status.Host != "":
			s.logins.met.Store(true)
			s.logins.settled.Store(!status.Expecting)
		}
	}
	// Last, since news of users comes ahead of what ends the other doubts.
	if woke, r := s.justWoke(now, wary), s.logins.roster.Load(); woke || r.awaited.Has(name) && !r.unchanged.Has(name) || forACL && r.awaited != 0 {
		return users.Waiting
	}
	return users.Sure
}

// justWoke reports that the node has not heard from a host since it stood still, and that its split is not real yet.
// Starved nodes often stall briefly. Unless it is wary, only a freeze counts that a change of users would not wait out.
func (s *Server) justWoke(now time.Duration, wary bool) bool {
	woke := time.Duration(s.logins.thawed.Load())
	if from, to := s.pulse.LastStall(now); wary || to-from >= users.Patience {
		woke = max(woke, to)
	}
	return woke != 0 && now-woke < fresh.MaxAge && s.cfg.Users.UsersAsOf() < woke
}

// noteFreeze comes before each beat of the pulse, in which a brief stall would take the place of a long one.
func (s *Server) noteFreeze(now time.Duration) {
	if stopped, woke := s.pulse.LastStall(now); woke == now && woke-stopped >= users.Patience {
		s.logins.thawed.Store(int64(woke))
	}
}

// unlessInDoubt keeps the node from giving a final refusal by a table that may be old.
func (c *conn) unlessInDoubt(name, refusal string) string {
	if refusal != "" && name != users.Rescuer && c.server.doubt(name, c.now, false) != users.Sure {
		return "TRYAGAIN " + notReady
	}
	return refusal
}

// awaitsLogin holds an AUTH or HELLO that the table would refuse, while news may be about to come.
func (c *conn) awaitsLogin(k *call) bool {
	name, password, ok := credentialsOf(k)
	if s := c.server; !ok || name == users.Rescuer || c.now >= k.arrived+s.hold-meetPoll ||
		s.doubt(name, c.now, false) != users.Waiting || s.User(name).Admits(users.PassOf(password)) {
		return false
	}
	c.wakeBy(c.now + meetPoll)
	return true
}

// selfReports tell why a node cannot join. Until it has met its mesh, they have nothing of the mesh to show.
var selfReports = []string{"info", "time", "atoll.status", "atoll.mesh"}

// awaitsUsers holds a command while its user's rights are in doubt, or gives it a refusal. Every command passes it, after
// permit and just before it starts, and a read again before its answer.
func (c *conn) awaitsUsers(k *call) bool {
	s, cmd := c.server, k.cmd
	if cmd.open {
		return c.awaitsLogin(k)
	}
	doubt := s.doubt(c.user.Name, c.now, cmd == aclCommand)
	// What a lone node took for a host would be held, and would run once it has met those who know better.
	forHost := cmd.kind == write || cmd.asks != nil || cmd.asksInside
	switch {
	case c.roster != s.logins.roster.Load(): // its rights are checked again
		c.sock.wake()
	case doubt == users.Sure && (!forHost || s.cfg.Users == nil || s.logins.met.Load()), k.touchesOnlyItsConnection():
		return false
	case doubt == users.Unmet && (cmd.kind == read || cmd.kind == peek || slices.Contains(selfReports, cmd.name)): // a read is refused, with the cause
		return false
	case s.backend.Hopeless() && (forHost || cmd.kind == read || doubt == users.Unmet):
		k.refusal = cmd.retryCode() + "this node is alone"
	case c.now >= k.arrived+s.hold-meetPoll:
		k.refusal = cmd.retryCode() + notReady
	}
	c.wakeBy(c.now + meetPoll)
	return true
}

// retryCode begins a refusal after which the command may be sent again.
func (cmd *command) retryCode() string {
	if cmd.kind == read || cmd.kind == peek || cmd.name == "atoll.watch" {
		return "STALE "
	}
	return "TRYAGAIN "
}
