package server

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strings"

	"atoll/internal/data/record"
	"atoll/internal/data/users"
)

var aclCommand = &command{name: "acl", arity: -2, kind: barrier, run: (*conn).acl, summary: "Lists or changes the mesh's users."}

func (c *conn) acl(args [][]byte) {
	switch sub, rest := args[1], texts(args[2:]); {
	case named(sub, "setuser") && len(rest) > 0:
		c.setUser(rest[0], rest[1:])
	case named(sub, "deluser") && len(rest) > 0:
		c.deleteUsers(rest)
	case named(sub, "getuser") && len(rest) == 1:
		c.describeUser(c.server.User(rest[0]))
	case named(sub, "list") && len(rest) == 0:
		c.listUsers(func(u *users.User) string { return u.Line(catalogue()) })
	case named(sub, "list") && len(rest) == 1 && named(args[2], "mesh"):
		c.listUsers(func(u *users.User) string { return u.MeshLine(catalogue()) })
	case named(sub, "users") && len(rest) == 0:
		c.listUsers(func(u *users.User) string { return u.Name })
	case named(sub, "whoami") && len(rest) == 0:
		c.out.Text(c.user.Name)
	case named(sub, "cat") && len(rest) == 0:
		c.textList(users.Categories)
	case named(sub, "cat") && len(rest) == 1:
		c.listCategory(strings.ToLower(rest[0]))
	case named(sub, "genpass") && len(rest) <= 1:
		c.makePassword(append(rest, "256")[0])
	case named(sub, "dryrun") && len(rest) > 1:
		c.dryRun(rest[0], args[3:])
	default:
		c.unknownSubcommand(sub)
	}
}

func texts(args [][]byte) (words []string) {
	for _, arg := range args {
		words = append(words, string(arg))
	}
	return words
}

func (c *conn) textList(items []string) {
	c.out.Array(len(items))
	for _, item := range items {
		c.out.Text(item)
	}
}

func (c *conn) setUser(name string, rules []string) {
	if edit, err := users.Set(name, rules, catalogue()); err != nil {
		c.out.Error("ERR " + err.Error())
	} else if _, ok := c.editUsers("setuser", []users.Edit{edit}); ok {
		c.out.Status("OK")
	}
}

func (c *conn) deleteUsers(names []string) {
	var edits []users.Edit
	for _, name := range names {
		edit, err := users.Delete(name)
		if err != nil {
			c.out.Error("ERR " + err.Error())
			return
		}
		edits = append(edits, edit)
	}
	if deleted, ok := c.editUsers("deluser", edits); ok {
		c.out.Int(int64(deleted))
	}
}

// editUsers replies only if it fails.
func (c *conn) editUsers(subcommand string, edits []users.Edit) (changed int, ok bool) {
	s := c.server
	if s.backend.Status().Members < 2 {
		c.out.Error("TRYAGAIN this node is alone")
		return 0, false
	}
	c.leave()
	ctx, cancel := context.WithTimeout(context.Background(), s.hold)
	defer cancel()
	err := users.ErrAuthorChanged
	for err == users.ErrAuthorChanged {
		if refusal := c.refusalNow(running([][]byte{[]byte("acl"), []byte(subcommand)})); refusal != "" {
			c.out.Error(refusal)
			return 0, false
		}
		c.author = c.user.Signs(edits)
		changed, err = s.cfg.Users.EditUsers(ctx, edits)
	}
	c.followRoster()
	if errors.Is(err, context.DeadlineExceeded) {
		c.out.Error("UNCERTAIN acl the change was not saved on two nodes in time; it is safe to send again")
	} else if err != nil {
		c.out.Error("ERR " + err.Error())
	}
	return changed, err == nil
}

func (c *conn) listUsers(word func(*users.User) string) {
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(c.roster.Roster)) {
		if name != users.Rescuer {
			lines = append(lines, word(c.roster.Roster[name]))
		}
	}
	c.textList(lines)
}

func (c *conn) describeUser(u *users.User) {
	if u == nil {
		c.out.Null()
		return
	}
	c.out.Map(6)
	c.out.Text("flags")
	c.textList(u.Flags())
	c.out.Text("passwords")
	c.textList(u.Hashes)
	c.textField("commands", strings.Join(u.CommandRules(catalogue()), " "))
	c.textField("keys", strings.Join(u.KeyRules(), " "))
	c.textField("channels", strings.Join(u.ChannelRules(), " "))
	c.out.Text("selectors")
	c.out.Array(0)
}

func (c *conn) listCategory(category string) {
	if !slices.Contains(users.Categories, category) {
		c.out.Error("ERR Unknown category '" + excerpt([]byte(category)) + "'")
		return
	}
	known := catalogue()
	c.textList(slices.DeleteFunc(slices.Sorted(maps.Keys(known)), func(name string) bool { return !slices.Contains(known[name], "@"+category) }))
}

func (c *conn) makePassword(size string) {
	bits, ok := record.ParseInt([]byte(size))
	if !ok || bits < 1 || bits > 4096 {
		c.out.Error("ERR ACL GENPASS takes a number of bits from 1 to 4096")
		return
	}
	random := make([]byte, (bits+7)/8)
	rand.Read(random)
	c.out.Text(hex.EncodeToString(random)[:(bits+3)/4])
}

func (c *conn) dryRun(name string, args [][]byte) {
	u := c.server.User(name)
	cmd, refusal := lookup(args)
	switch {
	case u == nil:
		c.out.Error("ERR User '" + excerpt([]byte(name)) + "' not found")
	case refusal != "":
		c.out.Error(refusal)
	case refusalFor(u, cmd, args) == "":
		c.out.Status("OK")
	default:
		c.out.Text(strings.TrimPrefix(refusalFor(u, cmd, args), "NOPERM "))
	}
}
