package server

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/phrase"
	"atoll/internal/data/users"
)

const (
	errNoAuth       = "NOAUTH Authentication required."
	errWrongPass    = "WRONGPASS invalid username-password pair or user is disabled."
	errNeedlessAuth = "ERR " + phrase.NeedlessAuth + " called without any password configured for the default user. Are you sure your configuration is correct?"
)

// Users is where a node keeps the mesh's users. It must call FollowUsers as they change.
type Users interface {
	Users() *users.Table
	// AwaitedUsers are those of whom news is on its way.
	AwaitedUsers() users.Buckets
	// UnchangedUsers are those of them for whom it will change nothing.
	UnchangedUsers() *users.Names
	// UsersAsOf is the last time at which the node is known to have been in touch with its island, or really cut off.
	UsersAsOf() time.Duration
	// EditUsers blocks until the edits are saved here and on another node, and counts the users changed.
	EditUsers(ctx context.Context, edits []users.Edit) (int, error)
}

// logins is who may use a server.
type logins struct {
	roster  atomic.Pointer[roster]
	met     atomic.Bool  // in this run, the nodes that could tell it of any users
	settled atomic.Bool  // and it expects no more of them
	thawed  atomic.Int64 // the end of the last long freeze
}

// A roster is what one table comes to on this node.
type roster struct {
	users.Roster
	table     *users.Table
	awaited   users.Buckets
	unchanged *users.Names
}

var noUsers users.Table

// FollowUsers makes a new roster if the users have changed, and has each connection look at it. One goroutine at a time may call it.
func (s *Server) FollowUsers() {
	old, next := cmp.Or(s.logins.roster.Load(), new(roster)), roster{table: &noUsers}
	if s.cfg.Users != nil {
		next.awaited, next.unchanged, next.table = s.cfg.Users.AwaitedUsers(), s.cfg.Users.UnchangedUsers(), s.cfg.Users.Users()
	}
	if old.table == next.table && old.awaited == next.awaited && old.unchanged == next.unchanged {
		return
	}
	next.Roster = next.table.Roster(s.cfg.Password, s.cfg.Secret, catalogue(), old.Roster)
	s.logins.roster.Store(&next)
	s.each(func(c *conn) { c.sock.wake() })
}

// User returns nil if there is none of that name. It leaves out the rescuer, who has only the app port.
func (s *Server) User(name string) *users.User {
	if name == users.Rescuer {
		return nil
	}
	return s.logins.roster.Load().Roster[name]
}

// A login is who a connection is.
type login struct {
	authed bool
	user   *users.User // Default until it is authed
	pass   users.Pass
	roster *roster       // that user is from
	author *users.Author // of its last change of users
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
	refusal, r := c.unlessInDoubt(string(name), errWrongPass), c.server.logins.roster.Load()
	u, pass := r.Roster[string(name)], users.PassOf(password)
	if !u.Admits(pass) || u.Name == users.Rescuer && !sameMachine(c.sock.remote, c.sock.local) {
		c.out.Error(refusal)
		return false
	}
	c.become(login{authed: true, user: u, pass: pass, roster: r})
	return true
}

// sameMachine goes by the source address, which the kernel makes that of the destination for a connection to itself.
func sameMachine(remote, local net.Addr) bool {
	from, _ := remote.(*net.TCPAddr)
	to, _ := local.(*net.TCPAddr)
	return from != nil && (from.IP.IsLoopback() || to != nil && from.IP.Equal(to.IP))
}

// credentialsOf finds those of an AUTH or HELLO.
func credentialsOf(k *call) (name string, password []byte, ok bool) {
	at := slices.IndexFunc(k.args, func(arg []byte) bool { return named(arg, "auth") })
	switch rest := k.args[at+1:]; {
	case at < 0 || len(rest) == 0 || k.cmd.name != "auth" && k.cmd.name != "hello":
		return "", nil, false
	case len(rest) == 1:
		return users.Default, rest[0], true
	default:
		return string(rest[0]), rest[1], true
	}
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
		c.out.Error(c.unlessInDoubt(users.Default, errNeedlessAuth))
		return
	}
	if c.logIn(name, args[len(args)-1]) {
		c.out.Status("OK")
	}
}

// followRoster takes on the user's present rights. It ends a connection that could not log in again, or listen again to what it does.
// One that has shut itself out stays, so that a slip can be undone, until its user is gone or another shuts it out too.
func (c *conn) followRoster() {
	r := c.server.logins.roster.Load()
	if r == c.roster {
		return
	}
	u := r.Roster[c.user.Name]
	c.roster = r
	switch {
	case !c.authed, u == c.user:
	case u == nil, !u.Admits(c.login.pass) && u.ShutOutSince(c.user, c.author), !c.mayGoOnListening(u):
		c.become(login{user: r.Roster[users.Default], roster: r})
		c.stopListening()
		c.ended = true
	default:
		c.user = u
	}
}
