package client

import (
	"context"
	"iter"
	"slices"
)

// Hashes, sets and sorted sets merge member by member. [Client.Do] runs the commands that have no method here.

// SetFields saves all of some fields of a hash, or none.
func (c *Client) SetFields(ctx context.Context, key string, values map[string]string) error {
	return c.setPairs(ctx, []any{"HMSET", key}, values)
}

// Field returns the value of a hash's field, or ErrNotFound.
func (c *Client) Field(ctx context.Context, key, name string) (string, error) {
	return found(c.Do(ctx, "HGET", key, name))
}

// Fields reads a whole hash at one instant. A missing key has none.
func (c *Client) Fields(ctx context.Context, key string) (map[string]string, error) {
	members, err := asMembers(c.Do(ctx, "HGETALL", key))
	values := make(map[string]string, len(members))
	for _, m := range members {
		values[m.Name] = m.Value
	}
	return values, err
}

// AddToField is [Client.Add] for a field of a hash.
func (c *Client) AddToField(ctx context.Context, key, name string, delta int64) (int64, error) {
	return as[int64](c.Do(ctx, "HINCRBY", key, name, delta))
}

// DeleteFields deletes fields of a hash, and returns how many had a value.
func (c *Client) DeleteFields(ctx context.Context, key string, names ...string) (int64, error) {
	return c.countMembers(ctx, "HDEL", key, names)
}

// AddMembers adds to a set, and returns how many were new.
func (c *Client) AddMembers(ctx context.Context, key string, members ...string) (int64, error) {
	return c.countMembers(ctx, "SADD", key, members)
}

// RemoveMembers removes from a set, and returns how many were there.
func (c *Client) RemoveMembers(ctx context.Context, key string, members ...string) (int64, error) {
	return c.countMembers(ctx, "SREM", key, members)
}

// Members lists a whole set at one instant, in byte order.
func (c *Client) Members(ctx context.Context, key string) ([]string, error) {
	return asStrings(c.Do(ctx, "SMEMBERS", key))
}

// SetScore adds a member to a sorted set, or moves it.
func (c *Client) SetScore(ctx context.Context, key, member string, score float64) error {
	_, err := c.Do(ctx, "ZADD", key, score, member)
	return err
}

// Between lists the members of a sorted set with scores from least to most, in that order. Either may be infinite.
func (c *Client) Between(ctx context.Context, key string, least, most float64) ([]string, error) {
	return asStrings(c.Do(ctx, "ZRANGEBYSCORE", key, least, most))
}

// SetPosition is [Client.SetScore] for a position, in degrees.
func (c *Client) SetPosition(ctx context.Context, key, member string, longitude, latitude float64) error {
	_, err := c.Do(ctx, "GEOADD", key, longitude, latitude, member)
	return err
}

// Near lists the members whose positions are within some metres of a point, the nearest first.
func (c *Client) Near(ctx context.Context, key string, longitude, latitude, metres float64) ([]string, error) {
	return asStrings(c.Do(ctx, "GEOSEARCH", key, "FROMLONLAT", longitude, latitude, "BYRADIUS", metres, "m", "ASC"))
}

func (c *Client) countMembers(ctx context.Context, name, key string, members []string) (int64, error) {
	if len(members) == 0 {
		return 0, nil
	}
	return as[int64](c.Do(ctx, withArgs(name, append([]string{key}, members...))...))
}

// A Member is a field with its value, a member of a sorted set with its score, or a member of a set.
type Member struct{ Name, Value string }

var scanOf = map[string]string{"hash": "HSCAN", "set": "SSCAN", "zset": "ZSCAN"}

// MembersPage is [Client.ScanPage] for the members of a key. kind is its [Entry.Type]. For a stream or a list, use [Client.Entries] or [Client.Items].
func (c *Client) MembersPage(ctx context.Context, key, kind, cursor string, count int) (members []Member, next string, err error) {
	texts, next, err := parsePage(c.Do(ctx, scanOf[kind], key, portable(cursor), "COUNT", count))
	if kind != "set" {
		return inPairs(texts), next, err
	}
	for _, name := range texts {
		members = append(members, Member{Name: name})
	}
	return members, next, err
}

// firstPages are asked for together, so that small collections do not take a round trip each.
const firstPages = 64

// EachWithMembers calls each for some dumps from [Client.DumpManyAt], until it fails. It also
// gives a key's members as they were in the snapshot, if it has any. An error ends those.
func (c *Client) EachWithMembers(ctx context.Context, snapshot string, dumps []Dump, each func(Dump, iter.Seq2[Member, error]) error) error {
	for some := range slices.Chunk(dumps, firstPages) {
		var commands [][]any
		for _, d := range some {
			if d.Type != "" {
				commands = append(commands, []any{"ATOLL.MEMBERSAT", d.Key, d.Type, snapshot, ""})
			}
		}
		replies := c.readAll(ctx, commands)
		for _, d := range some {
			members := iter.Seq2[Member, error](func(func(Member, error) bool) {})
			if d.Type != "" {
				members, commands, replies = c.membersFrom(ctx, commands[0], replies[0]), commands[1:], replies[1:]
			}
			if err := each(d, members); err != nil {
				return err
			}
		}
	}
	return nil
}

// membersFrom takes the first page that command gave, and reads the rest.
func (c *Client) membersFrom(ctx context.Context, command []any, reply Reply) iter.Seq2[Member, error] {
	return func(yield func(Member, error) bool) {
		for {
			page, err := as[[]any](reply.Value, reply.Err)
			page = append(page, nil, nil)
			members, err := asMembers(page[1], err)
			if err != nil {
				yield(Member{}, err)
				return
			}
			for _, m := range members {
				if !yield(m, nil) {
					return
				}
			}
			if page[0] == nil {
				return
			}
			reply = c.DoMany(ctx, append(command[:4:4], page[0]))[0]
		}
	}
}

func asMembers(reply any, err error) ([]Member, error) {
	texts, err := asStrings(reply, err)
	return inPairs(texts), err
}

func inPairs(texts []string) (members []Member) {
	for ; len(texts) > 1; texts = texts[2:] {
		members = append(members, Member{texts[0], texts[1]})
	}
	return members
}
