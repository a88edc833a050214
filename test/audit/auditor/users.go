package auditor

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// An account is one user's life: a grant, a revocation on another node, a second grant that races with that, and its visits.
type account struct {
	Grant, Revoke, Regrant *op
	Visits                 []*op // reads of a key that it may read; Dialed tells which came on an older connection
	Pries                  []*op // commands that reach for other keys
}

const (
	guestKey      = "reg:0"
	guestPassword = "a-long-password"
	denied        = "WRONGPASS"
)

var (
	guestRules  = []string{"on", ">" + guestPassword, "%R~reg:*", "+@all", "-@admin"}
	revocations = [][]string{{"SETUSER", "off"}, {"DELUSER"}, {"SETUSER", "resetpass"}, {"SETUSER", "reset"}}

	// A guest must be refused these.
	forbidden = [][]string{
		{"GET", "swap:0"}, {"MGET", guestKey, "swap:0"}, {"ATOLL.GET", "swap:0"}, {"ATOLL.PEEK", "swap:0"}, {"ATOLL.CONFLICTS", "swap:0"},
		{"EXISTS", "swap:0"}, {"LCS", guestKey, "swap:0"}, {"XREAD", "COUNT", "1", "STREAMS", "log:0", "0"}, {"ZUNION", "2", "reg:none", "zset:1"},
		{"ATOLL.EXEC", "2", "GET", "swap:0"}, {"EVAL_RO", "return redis.call('GET', KEYS[1])", "1", "swap:0"},
		{"EVAL_RO", "return redis.call('GET', 'swap:0')", "0"}, {"PUBLISH", channel, "forged"},
		{"SET", guestKey, "forged"}, {"ATOLL.ONCE", "forged", "SET", guestKey, "forged"}, {"COPY", "swap:0", guestKey, "REPLACE"},
		{"EVAL", "return redis.call('SET', KEYS[1], 'forged')", "1", guestKey}, {"ACL", "LIST"},
	}
	// These must leave out other keys.
	filtered = [][]string{{"KEYS", "swap:*"}, {"SCAN", "0", "MATCH", "swap:*"}, {"SCAN", "0", "AFTER", "reg:8"}, {"RANDOMKEY"}}
)

// ask sends one command that is no op of the load. Its Status is empty if the node cannot be reached.
func (c *client) ask(cmd string, args ...string) (*op, reply) {
	o := &op{Cmd: cmd, Node: c.node, Arg: strings.Join(args, " "), Start: c.mesh.now()}
	if !c.connect() {
		return o, reply{}
	}
	r, err := c.conn.do(args...)
	o.Dialed, o.End = c.dialed, c.mesh.now()
	if o.take(r); err != nil {
		o.Status, o.Error = lost, err.Error()
		c.close()
	}
	return o, r
}

func (m *mesh) changeUser(n int, name, verb string, rules ...string) *op {
	c := client{mesh: m, node: n}
	defer c.close()
	o, _ := c.ask("acl", append([]string{"ACL", verb, name}, rules...)...)
	return o
}

// visit reads a key as the user, and logs in first if the client has no connection.
func (a *account) visit(c *client, name string) bool {
	if c.conn == nil {
		if login, _ := c.ask("visit", "AUTH", name, guestPassword); login.Status != ok {
			a.Visits = append(a.Visits, login)
			c.close()
			return false
		}
	}
	read, _ := c.ask("visit", "GET", guestKey)
	a.Visits = append(a.Visits, read)
	return c.conn != nil
}

func (a *account) pry(c *client, cmd string, args []string) {
	if c.conn != nil { // a new connection would be the default user's
		o, r := c.ask(cmd, args...)
		if args[0] == "SCAN" {
			r = r.at(1)
		}
		if o.List = r.texts(); !r.failed && r.text != "" {
			o.List = []string{r.text}
		}
		a.Pries = append(a.Pries, o)
	}
}

// administer plays one account's life, in about 10 s. Its guests stay connected to three nodes.
func (w *worker) administer() {
	anyNode := func() int { return w.rand.IntN(len(w.mesh.nodes)) }
	name := "guest-" + w.value()
	a := &account{Grant: w.mesh.changeUser(anyNode(), name, "SETUSER", guestRules...)}
	if a.Grant.Key = name; !a.Grant.saved() {
		return
	}
	guests := make([]client, 3)
	for i := range guests {
		guests[i] = client{mesh: w.mesh, node: anyNode()}
		defer guests[i].close()
	}
	for step, revokeAt := 0, 4+w.rand.IntN(8); step < 20 && w.load.ctx.Err() == nil; step++ {
		if step == revokeAt {
			how := revocations[w.rand.IntN(len(revocations))]
			for _, turn := range w.rand.Perm(2) {
				if turn == 0 {
					a.Revoke = w.mesh.changeUser(anyNode(), name, how[0], how[1:]...)
				} else {
					a.Regrant = w.mesh.changeUser(anyNode(), name, "SETUSER", append(slices.Clone(guestRules), "%R~more:*")...)
				}
			}
		}
		if c := &guests[step%len(guests)]; a.visit(c, name) {
			a.pry(c, "forbidden", forbidden[w.rand.IntN(len(forbidden))])
			a.pry(c, "filtered", filtered[w.rand.IntN(len(filtered))])
		}
		if len(w.accounts) > 0 {
			w.accounts[len(w.accounts)-1-w.pick(len(w.accounts))].call(w.mesh, anyNode())
		}
		time.Sleep(500 * time.Millisecond)
	}
	w.accounts = append(w.accounts, a)
}

// call visits a node on a new connection.
func (a *account) call(m *mesh, n int) {
	c := client{mesh: m, node: n}
	defer c.close()
	a.visit(&c, a.Grant.Key)
}

// knows says whether a change to a user must have reached a visit's node. Such a change has no receipt, so that takes
// 2 s in a settled island with the node that confirmed it, or a whole mesh at rest since.
func (c *checker) knows(visit, change *op) bool {
	due := change.End + freshness
	if !change.saved() || visit.Start <= due {
		return false
	}
	p := c.unmerging(&op{Start: change.Start, End: visit.End})
	return c.owes(visit, change) || p != nil && p.together(change.Node, visit.Node) ||
		slices.ContainsFunc(c.calm, func(s span) bool { return max(s.from, due) <= min(s.to, visit.Start) })
}

// revoked says whether a's revocation must hold at a visit: the second grant had not been sent, or cannot have seen it.
func (c *checker) revoked(a *account, visit *op) bool {
	if a.Revoke == nil || !c.knows(visit, a.Revoke) {
		return false
	}
	g := a.Regrant
	apart := func(p *phase) bool { return p.Side[g.Node] != p.Side[a.Revoke.Node] }
	return !g.live() || g.Start > visit.End || g.saved() && (g.End < a.Revoke.Start || c.during(&op{Start: a.Revoke.Start, End: g.End}, 0) != nil && apart(c.phaseAt(g.End)))
}

func (c *checker) users() {
	for _, a := range c.Accounts {
		for _, v := range a.Visits {
			// A node that refuses reads may not have heard, so only a served read counts against it unless the mesh is at rest.
			p := c.during(v, mergeTime)
			atRest := v.Status != "" && p != nil && p.whole() && !p.Strained
			switch {
			case c.revoked(a, v):
				c.expect("revoke", v.Status != ok && (!atRest || v.Status == lost || v.Status == denied), v, "after", a.Revoke, "and", a.Regrant)
			case atRest && c.knows(v, a.Grant) && (a.Revoke == nil || !a.Revoke.live() || v.End < a.Revoke.Start):
				c.expect("rights", v.Status == ok, v, "after", a.Grant)
			}
		}
		for _, o := range a.Pries {
			leaks := slices.ContainsFunc(o.List, func(key string) bool { return family(key) != family(guestKey) })
			c.expect("rights", o.Status != ok || o.Cmd == "filtered" && !leaks, fmt.Sprint(a.Grant.Key, " got past its rights:"), o)
		}
	}
}
