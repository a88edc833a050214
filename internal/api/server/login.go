package server

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"atoll/internal/data/phrase"
	"atoll/internal/data/users"
	"atoll/internal/island/fresh"
)

const (
	errNoAuth    = "NOAUTH Authentication required."
	errWrongPass = "WRONGPASS invalid username-password pair or user is disabled."

	// meetPoll is how often a held command looks whether the node has met another.
	meetPoll = 10 * time.Millisecond
)

// Users is where a node keeps the mesh's users.
type Users interface {
	Users() *users.Table
	// EditUsers blocks until the edits are saved here and on another node, and counts the users changed.
	EditUsers(ctx context.Context, edits []users.Edit) (int, error)
}

// logins is who may use a server.
type logins struct {
	roster atomic.Pointer[roster]
	met    atomic.Bool // in this run, the nodes that could tell it of any users
}

// A roster is what one table comes to on this node.
type roster struct {
	users.Roster
	table *users.Table
}

var noUsers users.Table

// followUsers makes a new roster if the users have changed, and has each connection look at it.
func (s *Server) followUsers() {
	old, table := s.logins.roster.Load(), &noUsers
	if s.cfg.Users != nil {
		table = s.cfg.Users.Users()
	}
	if old != nil && old.table == table {
		return
	}
	if s.logins.roster.CompareAndSwap(old, &roster{table.Roster(s.cfg.Password, s.cfg.Secret, catalogue()), table}) {
		s.each(func(c *conn) { c.sock.wake() })
	}
}

// User returns nil if there is none of that name. It leaves out the rescuer, who has only the app port.
func (s *Server) User(name string) *users.User {
	if name == users.Rescuer {
		return nil
	}
	return s.logins.roster.Load().Roster[name]
}

// WasUser reports whether any user has ever had a name.
func (s *Server) WasUser(name string) bool { return s.logins.roster.Load().table.Has(name) }

// A login is who a connection is.
type login struct {
	authed bool
	user   *users.User // Default until it is authed
	pass   users.Pass
	roster *roster // that user is from
}

// logOut makes the connection Default, if that needs no password.
func (c *conn) logOut() {
	r := c.server.logins.roster.Load()
	u := r.Roster[users.Default]
	c.become(login{authed: u.Admits(""), user: u, roster: r})
}

func (c *conn) become(l login) {
	c.login, c.in.Limits = l, strangerLimits
	if l.authed {
		c.in.Limits = clientLimits
	}
}

// logIn checks a user and password, and replies only if they are wrong.
func (c *conn) logIn(name, password []byte) bool {
	r := c.server.logins.roster.Load()
	u, pass := r.Roster[string(name)], users.PassOf(password)
	from, _ := c.sock.remote.(*net.TCPAddr)
	if !u.Admits(pass) || u.Name == users.Rescuer && (from == nil || !from.IP.IsLoopback()) {
		c.out.Error(errWrongPass)
		return false
	}
	c.become(login{true, u, pass, r})
	return true
}

func (c *conn) auth(args [][]byte) {
	name := []byte(users.Default)
	switch {
	case len(args) > 3:
		c.out.Error(errSyntax)
		return
	case len(args) == 3:
		name = args[1]
	case c.server.User(users.Default).NoPass:
		c.out.Error("ERR " + phrase.NeedlessAuth + " called without any password configured for the default user. Are you sure your configuration is correct?")
		return
	}
	if c.logIn(name, args[len(args)-1]) {
		c.out.Status("OK")
	}
}

// followRoster takes on the user's present rights. It ends a connection that could not log in again, or listen again to what it does.
// One that has made the change itself stays unless its user is gone, so that a slip can be undone.
func (c *conn) followRoster(ownChange bool) {
	r := c.server.logins.roster.Load()
	if r == c.roster {
		return
	}
	was, u := c.user, r.Roster[c.user.Name]
	c.roster = r
	switch {
	case !c.authed:
	case u == nil, !ownChange && !u.Admits(c.login.pass) && !u.SameLogin(was), !c.mayGoOnListening(u):
		c.become(login{user: r.Roster[users.Default], roster: r})
		c.stopListening()
		c.ended = true
	default:
		c.user = u
	}
}

// SeeksUsers reports that the node has just started or woken, and may be about to hear of a revocation that it has missed.
func (s *Server) SeeksUsers() bool {
	status, woke := s.backend.Status(), s.justWoke(s.backend.Now())
	s.followUsers()
	if s.cfg.Users == nil || status.Members > 1 && !status.Blank && !status.Seeking {
		s.logins.met.Store(true)
	}
	return status.Seeking && !s.logins.met.Load() || woke
}

// justWoke reports that the node has had no proof since a long freeze. A mesh that has no users is spared that wait.
func (s *Server) justWoke(now time.Duration) bool {
	if s.logins.roster.Load().table.Empty() {
		return false
	}
	stopped, woke := s.pulse.LastStall(now)
	return woke-stopped > fresh.MaxAge && now-woke < fresh.MaxAge && !s.backend.Fresh(now)
}

// awaitsUsers holds a command while the node seeks its users, and a write until it has met another node.
// A read waits longer than that for its proof.
func (c *conn) awaitsUsers(k *call) bool {
	s := c.server
	if s.logins.met.Load() && c.roster == s.logins.roster.Load() && !s.justWoke(c.now) || k.cmd.kind == read || k.cmd.touchesOnlyItsConnection() {
		return false
	}
	switch unsure := s.SeeksUsers() || k.cmd.kind == write && !s.logins.met.Load(); {
	case c.roster != s.logins.roster.Load(): // its rights are checked again
	case !unsure:
		return false
	case k.cmd.kind == write && s.backend.Hopeless():
		k.refusal = "TRYAGAIN this node is alone"
	case c.now >= k.arrived+s.hold-meetPoll:
		k.refusal = "TRYAGAIN this node has just started or woken, and has no host yet"
	}
	c.wakeBy(c.now + meetPoll)
	return true
}
