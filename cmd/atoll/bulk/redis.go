package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"
	"github.com/zeebo/xxh3"

	"atoll/cmd/atoll/bulk/backup"
)

// RedisOptions say how a running Redis or Valkey is read.
type RedisOptions struct {
	Prefix   string // goes before each key
	Password string // unless the URL has one
	Progress func(keys int)
	Note     func(text string)
}

// A redisSource is such a server. All of it goes into a spool, which is then loaded as a file's is.
type redisSource struct {
	*Shortfall
	prefix   string
	conn     redis.Conn
	database string
	add      func(backup.Record) error
	scratch  *os.File // has a key that is read in pages, until it is known to be whole

	first       serverFacts // nil if the user may not ask
	room        int         // in the server's memory
	timedFields bool        // a hash's fields may have deadlines
	mesh        *uint32     // if the server is a node of Atoll
}

const keysPerScan = 200

var urlStart = regexp.MustCompile(`^[A-Za-z][\w+.-]*://`)

// IsURL tells a server from a file.
func IsURL(source string) bool { return urlStart.MatchString(source) }

// SpoolRedis reads the keys of a server's database.
func SpoolRedis(ctx context.Context, address string, opts RedisOptions) (*Spool, error) {
	server, ok := parseServer(address, opts.Password)
	if !ok { // the address is not quoted, for its password
		return nil, errors.New("give the server as redis://HOST:PORT/DATABASE, with any USER:PASSWORD and an at sign before the host, and percent-encode the signs in the password")
	}
	source := &redisSource{prefix: opts.Prefix, Shortfall: &Shortfall{Note: opts.Note}, database: server.Path[1:]}
	spool, err := spoolImport(source.Shortfall, func(add func(backup.Record) error) error { return source.read(ctx, server, add, opts.Progress) })
	if err != nil {
		return nil, fmt.Errorf("wrote nothing from %s: %w", server.Host, cmp.Or(context.Cause(ctx), err))
	}
	spool.fromServer, spool.mesh = true, source.mesh
	return spool, nil
}

var redisSchemes = map[string]string{"redis": "redis", "rediss": "rediss", "valkey": "redis", "valkeys": "rediss"}

// parseServer gives an address in the one form that redigo reads rightly. It refuses what it would have to ignore.
func parseServer(address, password string) (_ *url.URL, ok bool) {
	given, err := url.Parse(address)
	if err != nil || given.Hostname() == "" || redisSchemes[given.Scheme] == "" || given.Fragment != "" {
		return nil, false
	}
	database := strings.Trim(given.Path, "/")
	if asked, isDatabase := strings.CutPrefix(given.RawQuery, "db="); isDatabase && asked != "" && cmp.Or(database, asked) == asked {
		database = asked
	} else if given.RawQuery != "" {
		return nil, false
	}
	number, err := strconv.ParseUint(cmp.Or(database, "0"), 10, 31)
	if _, has := given.User.Password(); !has && password != "" {
		given.User = url.UserPassword(given.User.Username(), password)
	}
	host := net.JoinHostPort(given.Hostname(), cmp.Or(given.Port(), "6379"))
	return &url.URL{Scheme: redisSchemes[given.Scheme], User: given.User, Host: host, Path: fmt.Sprint("/", number)}, err == nil
}

const longestSilence = time.Minute

// A patientConn fails only if nothing moves. redigo's own timeout covers a whole reply, however thin the link.
type patientConn struct{ net.Conn }

func (c patientConn) Read(b []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(longestSilence)) // Read reports a closed connection
	return c.Conn.Read(b)
}

func (c patientConn) Write(b []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(longestSilence))
	return c.Conn.Write(b)
}

func dialPatiently(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 10 * time.Second}).DialContext(ctx, network, address)
	return patientConn{conn}, err
}

func (r *redisSource) read(ctx context.Context, server *url.URL, add func(backup.Record) error, progress func(keys int)) (err error) {
	if r.scratch, err = scratchFile(); err != nil {
		return err
	}
	defer r.scratch.Close()
	if r.conn, err = redis.DialURLContext(ctx, server.String(), redis.DialContextFunc(dialPatiently)); err != nil {
		return err
	}
	defer r.conn.Close()
	defer context.AfterFunc(ctx, func() { r.conn.Close() })()
	if err := r.greet(); err != nil {
		return err
	}
	r.add = add
	seen := nameSet{} // a scan may repeat a key
	for cursor := ""; cursor != "0"; {
		var keys []string
		if cursor, keys, err = scanPage(r.conn.Do("SCAN", cmp.Or(cursor, "0"), "COUNT", keysPerScan)); err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, seen.repeats)
		if err := r.readKeys(keys); err != nil {
			return err
		}
		progress(len(keys))
	}
	return r.checkServerAgain()
}

func scanPage(reply any, err error) (cursor string, texts []string, _ error) {
	page, err := redis.Values(reply, err)
	if err == nil {
		_, err = redis.Scan(page, &cursor, &texts)
	}
	return cursor, texts, err
}

// exchange sends some commands at once. A reply may be a redis.Error.
func (r *redisSource) exchange(commands ...[]any) ([]any, error) {
	if len(commands) == 0 {
		return nil, nil
	}
	for _, command := range commands {
		_ = r.conn.Send(command[0].(string), command[1:]...) // a failure sticks
	}
	return redis.Values(r.conn.Do(""))
}

// A nameSet has hashes, so the names need not fit in memory.
type nameSet map[xxh3.Uint128]struct{}

// repeats adds a name, and reports whether that was there.
func (s nameSet) repeats(name string) bool {
	before := len(s)
	s[xxh3.HashString128(name)] = struct{}{}
	return len(s) == before
}

func (s nameSet) has(name string) bool {
	_, ok := s[xxh3.HashString128(name)]
	return ok
}
