package bulk

import (
	"context"
	"errors"
	"slices"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/data/stream"
)

// rewound has, for each stream, the file's groups that have got further than the live ones.
// A restore that keeps such a group must not tell it that it has had the entries between.
type rewound map[string][]stream.SavedGroup

func (g rewound) has(r backup.Record) bool {
	return ofStream(r) && slices.ContainsFunc(g[r.Key], func(saved stream.SavedGroup) bool { return saved.Has(r.Member.Name) })
}

func (s *Spool) rewoundGroups(ctx context.Context, c *client.Client) (rewound, error) {
	saved, found := map[string][]stream.SavedGroup{}, rewound{}
	var questions [][]any
	err := s.read(func(r backup.Record) error {
		if g, ok := stream.SavedGroupOf(r.Member.Name, r.Value); ok && ofStream(r) {
			if saved[r.Key] = append(saved[r.Key], g); len(saved[r.Key]) == 1 {
				questions = append(questions, []any{"XINFO", "GROUPS", r.Key})
			}
		}
		return nil
	})
	for some := range slices.Chunk(questions, batchRecords) {
		for i, reply := range c.DoMany(ctx, some...) {
			if reply.Err != nil && !errors.Is(reply.Err, client.ErrRejected) { // as for a key that is no stream
				return nil, reply.Err
			}
			key := some[i][2].(string)
			live, _ := reply.Value.([]any)
			for _, g := range saved[key] {
				if slices.ContainsFunc(live, func(info any) bool {
					return field(info, "name") == g.Name && g.IsPast(field(info, "last-delivered-id"))
				}) {
					found[key] = append(found[key], g)
				}
			}
		}
	}
	return found, err
}

func field(info any, name string) (text string) {
	fields, _ := info.([]any)
	for pair := range slices.Chunk(fields, 2) {
		if pair[0] == name {
			text, _ = pair[len(pair)-1].(string)
		}
	}
	return text
}
