package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/api/server"
	"atoll/internal/data/users"
)

// A userList has the words of ACL SETUSER that make each user.
type userList map[string][]string

func listUsers(ctx context.Context, c *client.Client, options ...any) (userList, error) {
	reply, err := c.Do(ctx, append([]any{"ACL", "LIST"}, options...)...)
	lines, _ := reply.([]any)
	list := userList{}
	for _, line := range lines {
		name, rules, _ := strings.Cut(strings.TrimPrefix(fmt.Sprint(line), "user "), " ")
		list[name] = strings.Split(rules, " ")
	}
	return list, err
}

// listMeshUsers leaves out the node's own password, unless its release cannot tell that from the others.
func listMeshUsers(ctx context.Context, c *client.Client) (userList, error) {
	list, err := listUsers(ctx, c, "MESH")
	if errors.Is(err, client.ErrRejected) {
		return listUsers(ctx, c)
	}
	return list, err
}

// saveUsers gives write each user's rules. It reports false if the client may not list them.
func saveUsers(ctx context.Context, c *client.Client, write func(backup.Record) error) (allowed bool, err error) {
	list, err := listMeshUsers(ctx, c)
	if errors.Is(err, client.ErrRejected) { // or the node's release has no users
		return !errors.Is(err, client.ErrForbidden), nil
	}
	for _, name := range slices.Sorted(maps.Keys(list)) {
		if err == nil {
			err = write(backup.Record{Key: name, Value: strings.Join(list[name], " "), User: true})
		}
	}
	return true, err
}

// Users counts those of the backup.
func (s *Spool) Users() int64 { return int64(len(s.users)) }

// LoadUsers gives each of them the backup's rules. It comes before the keys, so that those are never open to users whom the
// backup shuts out. The client's own user may lose the right to write them, so it is only checked, and left for finish.
func (s *Spool) LoadUsers(ctx context.Context, c *client.Client, note func(string)) (finish func() error, err error) {
	reply, err := c.Do(ctx, "ACL", "WHOAMI")
	if err != nil {
		return nil, err
	}
	present, err := listMeshUsers(ctx, c)
	if err != nil {
		return nil, err
	}
	onNode, err := listUsers(ctx, c)
	if err != nil {
		return nil, err
	}
	self, wanted := fmt.Sprint(reply), userList{}
	for _, user := range s.users {
		wanted[user.Key] = withoutNewCommands(user.Key, strings.Split(user.Value, " "), note)
	}
	if rules := wanted[users.Default]; len(rules) > 1 && isHash(rules[1]) {
		wanted[users.Default] = unpinned(rules, present[users.Default], onNode[users.Default], note)
	}
	others, err := planUsers(present, wanted, self)
	if err != nil {
		return nil, err
	}
	restore := func(name string) error {
		if rules := wanted[name]; rules != nil && !slices.Equal(rules, present[name]) {
			return setUser(ctx, c, name, append([]string{"reset"}, rules...))
		}
		return setUser(ctx, c, name, nil) // an earlier run's change may not be saved yet
	}
	err = setUser(ctx, c, self, nil) // tries the right to finish
	for i := 0; i < len(others) && err == nil; i++ {
		err = restore(others[i])
	}
	return func() error { return restore(self) }, err
}

// withoutNewCommands keeps the rules of an old backup from granting what its release did not have, and its user would not have had.
func withoutNewCommands(name string, rules []string, note func(string)) []string {
	withheld := users.NeverGranted(rules, server.Catalogue())
	for _, command := range withheld {
		rules = append(rules, "-"+command)
	}
	if len(withheld) > 0 {
		note(fmt.Sprintf("User %q gets none of these commands, which are newer than the backup: %s", name, strings.Join(withheld, " ")))
	}
	return rules
}

func setUser(ctx context.Context, c *client.Client, name string, rules []string) error {
	command := []any{"ACL", "SETUSER", name}
	for _, rule := range rules {
		command = append(command, rule)
	}
	if _, _, err := sumOf(ctx, c, [][]any{command}, 1); err != nil {
		return fmt.Errorf("user %q: %w", name, err)
	}
	return nil
}

// planUsers checks that the mesh has room at every step, and gives the order for all but self. Those that shrink go first.
func planUsers(present, wanted userList, self string) (others []string, err error) {
	total, growth := 0, map[string]int{}
	for name, rules := range present {
		growth[name] = -users.Size(name, rules)
		total -= growth[name]
	}
	grows := false
	for name, rules := range wanted {
		if growth[name] += users.Size(name, rules); name != self {
			others = append(others, name)
		}
		if name != self || growth[name] > 0 {
			total += growth[name]
			grows = grows || growth[name] > 0
		}
	}
	if over := total - users.MaxTableBytes; over > 0 && grows {
		return nil, fmt.Errorf("%w; the backup's and the mesh's others are %d bytes over", users.ErrFull, over)
	}
	slices.SortFunc(others, func(a, b string) int { return cmp.Or(growth[a]-growth[b], strings.Compare(a, b)) })
	return others, nil
}

func isHash(rule string) bool { return strings.HasPrefix(rule, "#") }

// unpinned mends the default user of a backup by release 0.4.0, whose first hash is the backup node's own password if that node had one.
// The file does not say. It is taken for one if default has a password here that is this node's own, and the mesh lacks that hash.
func unpinned(rules, inMesh, onNode []string, note func(string)) []string {
	if slices.Contains(inMesh, rules[1]) {
		return rules
	}
	const doubt = "This backup does not say whether the first password of default was one node's own. "
	if !slices.ContainsFunc(onNode, func(rule string) bool { return isHash(rule) && !slices.Contains(inMesh, rule) }) {
		note(doubt + "It now holds on every node. For each node's own, send: ACL SETUSER default nopass")
		return rules
	}
	if !slices.Contains(onNode, rules[1]) {
		note(doubt + "Each node keeps its own instead. To add it, send: ACL SETUSER default '" + rules[1] + "'")
	}
	return slices.Concat(rules[:1], []string{"nopass"}, rules[2:])
}
