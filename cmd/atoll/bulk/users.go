package bulk

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
)

// saveUsers gives write each user's rules. It reports false if the client may not list them.
func saveUsers(ctx context.Context, c *client.Client, write func(backup.Record) error) (allowed bool, err error) {
	reply, err := c.Do(ctx, "ACL", "LIST")
	if errors.Is(err, client.ErrRejected) { // or the node's release has no users
		return !errors.Is(err, client.ErrForbidden), nil
	}
	lines, _ := reply.([]any)
	for i := 0; i < len(lines) && err == nil; i++ {
		name, rules, _ := strings.Cut(strings.TrimPrefix(fmt.Sprint(lines[i]), "user "), " ")
		err = write(backup.Record{Key: name, Value: rules, User: true})
	}
	return true, err
}

// Users counts those of the backup.
func (s *Spool) Users() int64 { return int64(len(s.users)) }

// LoadUsers gives each of them the backup's rules. The client's own comes last, since it may lose the right to go on.
func (s *Spool) LoadUsers(ctx context.Context, c *client.Client) error {
	self, err := c.Do(ctx, "ACL", "WHOAMI")
	if err != nil {
		return err
	}
	for _, own := range []bool{false, true} {
		for _, user := range s.users {
			if (user.Key == self) != own {
				continue
			}
			command := []any{"ACL", "SETUSER", user.Key, "reset"}
			for rule := range strings.SplitSeq(user.Value, " ") {
				command = append(command, rule)
			}
			if _, _, err := sumOf(ctx, c, [][]any{command}, 1); err != nil {
				return fmt.Errorf("user %q: %w", user.Key, err)
			}
		}
	}
	return nil
}
