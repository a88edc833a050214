package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"
	"github.com/zeebo/xxh3"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/api/sheet"
	"atoll/internal/data/record"
)

// RedisOptions say how a running Redis or Valkey is read.
type RedisOptions struct {
	Prefix   string // goes before each key
	Password string // unless the URL has one
	Progress func(keys int)
	Note     func(text string)
}

// A redisSource is such a server. Its streams are not in the spool, since only a host can give their entries IDs.
type redisSource struct {
	RedisOptions
	url     *url.URL
	streams []string
	skipped int64
}

const (
	keysPerScan  = 200
	redisTimeout = time.Minute // for one reply, which may be a whole collection
)

var urlStart = regexp.MustCompile(`^[A-Za-z][\w+.-]*://`)

// IsURL tells a server from a file.
func IsURL(source string) bool { return urlStart.MatchString(source) }

var redisSchemes = map[string]string{"redis": "redis", "rediss": "rediss", "valkey": "redis", "valkeys": "rediss"}

// SpoolRedis reads the keys of a server's database.
func SpoolRedis(ctx context.Context, address string, opts RedisOptions) (*Spool, error) {
	parsed, err := url.Parse(address)
	// The error would quote the password. An @ after the host means that a sign in the password was taken for the host's end.
	if err != nil || parsed.Hostname() == "" || redisSchemes[parsed.Scheme] == "" || strings.Contains(parsed.Path+parsed.RawQuery+parsed.Fragment, "@") {
		return nil, errors.New("give the server as redis://[USER[:PASSWORD]@]HOST[:PORT][/DATABASE], and percent-encode any signs in the password")
	}
	parsed.Scheme = redisSchemes[parsed.Scheme]
	source := &redisSource{RedisOptions: opts, url: parsed}
	spool, err := newSpool(func(add func(backup.Record) error) error { return source.read(ctx, add) })
	if err != nil {
		return nil, fmt.Errorf("wrote nothing from %s: %w", parsed.Host, cmp.Or(context.Cause(ctx), err))
	}
	spool.redis, spool.Keys, spool.Records = source, spool.Keys+int64(len(source.streams)), spool.Records+int64(len(source.streams))
	return spool, nil
}

// Source says what the spool was read from.
func (s *Spool) Source() string {
	if s.redis != nil {
		return "server's data"
	}
	return "file"
}

// Skipped counts the keys of a server that Atoll cannot hold.
func (s *Spool) Skipped() int64 {
	if s.redis == nil {
		return 0
	}
	return s.redis.skipped
}

// dial gives a connection that closes when ctx ends.
func (r *redisSource) dial(ctx context.Context) (redis.Conn, error) {
	address := *r.url
	if _, given := address.User.Password(); !given && r.Password != "" {
		address.User = url.UserPassword(address.User.Username(), r.Password)
	}
	conn, err := redis.DialURLContext(ctx, address.String(), redis.DialConnectTimeout(10*time.Second), redis.DialReadTimeout(redisTimeout), redis.DialWriteTimeout(redisTimeout))
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return conn, err
}

func (r *redisSource) read(ctx context.Context, add func(backup.Record) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := r.dial(ctx)
	if err != nil {
		return err
	}
	r.noteLeftOut(conn)
	seen := map[xxh3.Uint128]bool{} // a scan may repeat a key
	for cursor := ""; cursor != "0"; {
		var keys []string
		page, err := redis.Values(conn.Do("SCAN", cmp.Or(cursor, "0"), "COUNT", keysPerScan))
		if err == nil {
			_, err = redis.Scan(page, &cursor, &keys)
		}
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, func(key string) bool {
			before := len(seen)
			seen[xxh3.HashString128(key)] = true
			return len(seen) == before
		})
		if err := r.readKeys(conn, keys, add); err != nil {
			return err
		}
		r.Progress(len(keys))
	}
	return r.checkStreams(conn)
}

var databaseLine = regexp.MustCompile(`(?m)^db(\d+):keys=(\d+)(?:.*(?:subexpiry|keys_with_volatile_items)=([1-9]\d*))?`)

// noteLeftOut goes by what the user may ask.
func (r *redisSource) noteLeftOut(conn redis.Conn) {
	info, _ := redis.String(conn.Do("INFO"))
	if strings.Contains(info, "cluster_enabled:1") {
		r.Note("the server is one node of a cluster: import each of its primaries")
	}
	for _, db := range databaseLine.FindAllStringSubmatch(info, -1) {
		if db[1] != cmp.Or(strings.Trim(r.url.Path, "/"), "0") {
			r.Note(fmt.Sprintf("left out database %s, which has %s keys: import it with /%[1]s after the port, and perhaps --add-prefix", db[1], db[2]))
		} else if db[3] != "" {
			r.Note(fmt.Sprintf("fields with deadlines of their own are copied without them, in %s of the hashes", db[3]))
		}
	}
}

// wholeReads has the command that gives all of a value at one moment. A stream's only shows that it is there.
var wholeReads = map[string][]any{
	"string": {"GETRANGE", 0, record.MaxValueBytes}, "hash": {"HGETALL"}, "set": {"SMEMBERS"},
	"zset": {"ZRANGE", 0, -1, "WITHSCORES"}, "list": {"LRANGE", 0, -1}, "stream": {"XLEN"},
}

func (r *redisSource) readKeys(conn redis.Conn, keys []string, add func(backup.Record) error) error {
	if len(keys) == 0 {
		return nil
	}
	for _, key := range keys {
		_ = conn.Send("TYPE", key) // a failure sticks
	}
	types, err := redis.Values(conn.Do(""))
	if err != nil {
		return err
	}
	kinds := make([]string, len(keys))
	for i, key := range keys {
		if kinds[i], err = redis.String(types[i], nil); err != nil {
			r.skip(key, err.Error())
		} else if read := wholeReads[kinds[i]]; read != nil {
			_ = conn.Send(read[0].(string), append([]any{key}, read[1:]...)...)
			_ = conn.Send("PTTL", key)
		} else if kinds[i] != "none" {
			r.skip(key, "Atoll has no type "+kinds[i])
		}
	}
	if err := conn.Flush(); err != nil {
		return err
	}
	for i, key := range keys {
		if wholeReads[kinds[i]] == nil {
			continue
		}
		records, err := r.receive(conn, key, kinds[i])
		for _, one := range records {
			err = cmp.Or(err, add(one))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// receive takes the replies for one key. It gives no records if that is gone, skipped or a stream.
func (r *redisSource) receive(conn redis.Conn, key, kind string) ([]backup.Record, error) {
	value, valueErr := conn.Receive()
	ttl, ttlErr := redis.Int64(conn.Receive())
	if conn.Err() != nil {
		return nil, conn.Err()
	} else if ttl == -2 {
		return nil, nil
	}
	whole := backup.Record{Key: r.Prefix + key, ExpiresAt: deadlineIn(ttl)}
	records, problem := recordsOf(whole, kind, value)
	switch err := cmp.Or(valueErr, ttlErr); {
	case err != nil:
		problem = err.Error()
	case len(whole.Key) > record.MaxKeyBytes:
		problem = "the " + record.ErrKeyTooLong.Error()
	case record.TopicOf([]byte(whole.Key)) != record.NoTopic:
		problem = "the key starts with bytes that are reserved"
	case kind == "stream":
		r.streams = append(r.streams, key)
	}
	if problem != "" {
		r.skip(key, problem)
		return nil, nil
	}
	return records, nil
}

// deadlineIn takes a reply to PTTL. It stops at a hundred million years, so that no sum overflows.
func deadlineIn(ttl int64) time.Time {
	if ttl < 0 {
		return time.Time{}
	}
	return time.UnixMilli(time.Now().UnixMilli() + min(ttl, math.MaxInt64/2))
}

func recordsOf(whole backup.Record, kind string, reply any) (records []backup.Record, problem string) {
	texts, _ := redis.Strings(reply, nil)
	if kind == "string" {
		whole.Value, _ = redis.String(reply, nil)
		records = append(records, whole)
	}
	for i := 0; i < len(texts); i++ {
		one := whole
		switch one.Member = (sheet.Member{Type: kind, Name: texts[i]}); {
		case kind == "list":
			one.Member.Name, one.Value = strconv.Itoa(i), texts[i]
		case kind != "set" && i+1 < len(texts):
			i++
			one.Value = texts[i]
		}
		records, problem = append(records, one), cmp.Or(problem, one.Member.Problem(one.Value))
	}
	if slices.ContainsFunc(records, func(r backup.Record) bool { return len(r.Value) > record.MaxValueBytes }) {
		problem = "a " + record.ErrValueTooLong.Error()
	}
	return records, problem
}

func (r *redisSource) skip(key, why string) {
	r.skipped++
	r.Note(fmt.Sprintf("skipped %.200q: %s", key, why))
}

// clearCollections keeps a second run from leaving the members that the server has lost since the first, such as jobs that are done.
func (s *Spool) clearCollections(ctx context.Context, c *client.Client) error {
	var deletes [][]any
	flush := func() (err error) {
		for _, reply := range insist(ctx, c, deletes...) {
			if !errors.Is(reply.Err, client.ErrWrongType) { // a stock stays
				err = cmp.Or(err, reply.Err)
			}
		}
		deletes = nil
		return err
	}
	met := collections{}
	err := s.read(func(r backup.Record) error {
		if r.Member.Type != "" && met.note(r) {
			deletes = append(deletes, []any{"DEL", r.Key})
		}
		if len(deletes) < batchRecords {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// presentLists names the server's lists whose keys have a value here. Their items have only numbers, so filling gaps would blend two lists.
func (s *Spool) presentLists(ctx context.Context, c *client.Client) (map[string]bool, error) {
	var questions [][]any
	err := s.read(func(r backup.Record) error {
		if r.Member.Type == "list" && r.Member.Name == "0" {
			questions = append(questions, []any{"EXISTS", r.Key})
		}
		return nil
	})
	present := map[string]bool{}
	for some := range slices.Chunk(questions, batchRecords) {
		for i, reply := range c.DoMany(ctx, some...) {
			if key := some[i][1].(string); reply.Err != nil {
				return nil, reply.Err
			} else if reply.Value == int64(1) {
				present[key] = true
				s.redis.Note(fmt.Sprintf("left the list %.200q as it is here: if a run was cut short, delete it and import again", key))
			}
		}
	}
	return present, err
}
