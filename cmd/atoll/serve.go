package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"atoll/cmd/atoll/settings"
	"atoll/internal/api/server"
	"atoll/internal/data/secret"
	"atoll/internal/data/timers"
	"atoll/internal/mesh/link"
	"atoll/internal/node"
	"atoll/internal/role/cache"
	"atoll/internal/storage/disk"
)

type serveFlags struct {
	folderFlags
	node          node.Config
	role          string
	ramGiB        float64
	maxStoreMiB   int
	passwordFile  string
	oldSecretFile string
	logLevel      slog.Level
	logFormat     string
	show          bool
}

func newServeCommand() *cobra.Command {
	var f serveFlags
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: `Runs one node, until SIGINT or SIGTERM.

A new node needs the mesh's secret. If no member is on its local network, it also
needs the address of one. The folder remembers the flags, so later runs need only --dir.

A setting comes from the first of these that has it: a flag (--ram-gib), the
environment (ATOLL_RAM_GIB), the config file (ram-gib: 8), a remembered flag.`,
		Example: "  atoll serve --site north --secret-file mesh.secret --seed hq-0.example.org",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return runServe(cmd, &f) },
	}
	cmd.Flags().SortFlags = false
	f.add(cmd.Flags())
	// Off, since the node then does not run. Give it to check a config file before a restart. Its gain was not measured.
	// No journal entry covers it.
	cmd.Flags().BoolVar(&f.show, "show-settings", false, "print each setting and where it comes from, check them, and exit")
	return cmd
}

func (f *serveFlags) add(flags *pflag.FlagSet) {
	f.folderFlags.add(flags)
	// Keeps the mesh whole while its secret changes: in one such change no answer took over 0.11 s. Off, since the old
	// secret still lets a node in. Give it only during the change. See journal/decisions/changing-the-secret.md.
	flags.StringVar(&f.oldSecretFile, "old-secret-file", "", "`file` with a secret to accept too, while the mesh changes it (default: $"+oldSecretVariable+", or else none)")
	// Brings in the writes of a copied folder, which otherwise stay out; that gain was not measured. Off, since a folder
	// under another ID is usually a mistake. Give it when a copy was refused as a twin. See journal/decisions/twins.md.
	flags.StringVar(&f.node.CopyOf, "copy-of", "", "the `node` that the folder was made for, to run it under a new --id with its data")
	flags.StringVar(&f.node.Site, "site", "main", "`name` shared by the nodes of one local network")
	// With keeper on every node, any few nodes that stray can read everything, and the median read took 0.7 ms against
	// 5.5. Off, since it took 4,807 MiB on the LANs against 3,080, and 10,501 MiB of disk writes against 3,833
	// (journal/decisions/figures-of-older-releases.md). Turn it on where the LAN and disks have that room. See journal/decisions/keepers-and-caches.md.
	flags.StringVar(&f.role, "role", "auto", "`role`: keeper holds all the data, cache asks a keeper, and auto lets the site choose")
	// Lets a new node find the mesh; that gain was not measured. Empty, since only the operator knows an address. Give it
	// to the first nodes of each network. journal/decisions/views.md covers how seeds are dialled.
	flags.StringSliceVar(&f.node.Seeds, "seed", nil, "`addresses` of members to join, as HOST or HOST:PORT")
	flags.BoolVar(&f.node.Beacons, "beacons", true, "find the mesh's nodes on the local networks, by encrypted broadcasts")
	flags.StringVar(&f.node.Listen, "listen", ":"+strconv.Itoa(node.DefaultMeshPort), "UDP `address` for the mesh")
	// Lets peers dial an address that no interface has; that gain was not measured. Empty, since the interfaces' addresses
	// usually serve. Give it behind a forwarded port. No journal entry covers it.
	flags.StringSliceVar(&f.node.Advertise, "advertise", nil, "`addresses` at which peers reach this node (default: those of its interfaces)")
	flags.Float64Var(&f.ramGiB, "ram-gib", 0, "rank for election, as `GiB` of RAM (default: the machine's)")
	// Lets the store take more of the memory, or less; neither was measured. Unset, since the default leaves room for a
	// merge. Give it where memory is shared, or the store has outgrown the default. See journal/bugs/store-outgrew-memory.md.
	flags.IntVar(&f.maxStoreMiB, "max-store-mib", 0, "refuse writes that grow the store past this many `MiB` (default: about a fifth of the memory)")
	flags.StringVar(&f.node.RESP, "resp", defaultRESP, "TCP `address` for apps, in the Redis protocol")
	flags.StringVar(&f.node.HTTP, "http", "127.0.0.1:7380", "TCP `address` for the dashboard, the HTTP API, metrics and health checks; empty for none")
	// Spares a web app a proxy; it has no gain to measure. Empty, since such a page can do all that its user may, and with
	// no password anything. Give it the origin of your own app. See journal/decisions/http-port.md.
	flags.StringSliceVar(&f.node.Origins, "allow-origin", nil, "let the pages of these `origins` use the HTTP port, such as https://board.example (default: none)")
	addPasswordFlag(flags, &f.passwordFile)
	// These two hide the password and the data on both TCP ports; neither gain nor cost was measured. Off, since they need
	// a certificate, and the ports are on loopback by default. Turn them on when apps cross a network that is not trusted.
	// See journal/decisions/http-port.md.
	flags.StringVar(&f.node.TLSCertFile, "tls-cert", "", "PEM `file` with a certificate; the app and HTTP ports then speak only TLS")
	flags.StringVar(&f.node.TLSKeyFile, "tls-key", "", "PEM `file` with that certificate's key")
	flags.DurationVar(&f.node.Timeout, "timeout", server.DefaultTimeout, "answer every command within this time")
	flags.IntVar(&f.node.MaxConnections, "max-connections", server.DefaultMaxConnections, "most app connections at once")
	// Bounds the history on disk; the space that it saves was not measured. Off, since it removes losing values for good,
	// and each removal copies the rest (1.9 s for 2 million entries). Turn it on when history outgrows the disk and nobody
	// needs old conflicts. See journal/decisions/removing-history.md.
	flags.DurationVar(&f.node.HistoryAge, "history-age", 0, "remove conflicts that lost longer ago than this, such as 720h; the longest setting of any node counts (default: keep them)")
	// Lets a keeper serve with no other node, from about 3 s after a break. Off, since its writes are then on one disk only.
	// Turn it on where a node travels by itself, as in a truck. See journal/decisions/an-island-of-one.md.
	flags.BoolVar(&f.node.Solo, "solo", false, "when this keeper is alone, go on as an island of one; its writes are then on one disk until it meets another node")
	// At 200ms or less, a side that is cut off saves writes after 0.7 s, not 2.5. Not the default, since a longer path that nobody has
	// used yet can then give wrong answers. Set it where no link can be a satellite. See journal/decisions/a-split-that-apps-hardly-notice.md.
	flags.DurationVar(&f.node.LongestTrip, "longest-trip", time.Duration(timers.Satellite), "the longest round trip that any link may have; at 200ms or less, a site that is cut off writes again sooner. The longest setting of any node counts")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "least `level` to log: debug, info, warn or error")
	flags.StringVar(&f.logFormat, "log-format", "text", "`format` of the log: text or json")
	// Lets a drill give one node a wrong clock; it has no gain to measure. Off, since it falsifies the time. Turn it on
	// only in tests. No journal entry covers the flag; journal/decisions/wrong-clocks.md covers the fault.
	flags.StringVar(&f.node.ClockOffsetFile, "clock-offset-file", "", "`file` with a duration to add to the wall clock")
	// Shows where time and memory go; neither gain nor cost was measured. Off, since profiles show the process's insides
	// and take processor time. Turn it on while tracing a slow or large node. See journal/bugs/http-guards.md.
	flags.BoolVar(&f.node.Pprof, "pprof", os.Getenv("ATOLL_PPROF") != "", "serve profiles at /debug/pprof/")
	flags.Lookup("clock-offset-file").Hidden = true
	flags.Lookup("pprof").Hidden = true
}

// Its samples take half a percent of a node's time. The rate is the process's, and tests run several nodes in one.
var stopSamplingMemory = sync.OnceFunc(func() { runtime.MemProfileRate = 0 })

func runServe(cmd *cobra.Command, f *serveFlags) error {
	given, err := f.load(cmd)
	if err == nil && f.show {
		err = given.Print(cmd.OutOrStdout())
	}
	if err == nil {
		err = given.CheckGuards()
	}
	if err != nil {
		return err
	}
	if !f.node.Pprof {
		stopSamplingMemory()
	}
	var log *slog.Logger
	queue := newLogQueue(cmd.ErrOrStderr(), func(lines int64) { log.Warn("the log was not being read, and lost lines", "lines", lines) })
	defer queue.close()
	log = f.logger(queue)
	cfg, err := f.config(log)
	if err != nil {
		return err
	}
	if f.show {
		return withRemedy(node.Check(cfg, f.dir), cfg)
	}
	folder := new(settings.KeptFolder)
	if folder.FS, err = disk.OS(f.dir); err != nil {
		return err
	}
	defer folder.Close()
	cfg.FS, cfg.BeforeServing = folder, func() error { return given.RememberGuards(folder) }
	signal.Ignore(syscall.SIGPIPE) // or Go ends the process when the reader of its log goes away
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	err = node.Run(ctx, cfg, func() {
		// Only flags that worked are kept. A full or hung disk must not stop the node.
		folder.Keep(f.dir, secretFile)
		given.RememberInTime(ctx, cfg.FS, func(err error) { cfg.Log.Warn("cannot save the settings, and will go on trying", "error", err) }, "id")
		folder.Keep(f.dir, settings.File)
	})
	return withRemedy(err, cfg)
}

// withRemedy adds what to do about a node's error.
func withRemedy(err error, cfg node.Config) error {
	if errors.Is(err, node.ErrNeedsPassword) {
		err = fmt.Errorf("%w: give --password-file, or set %s", err, passwordVariable)
	} else if errors.Is(err, disk.ErrOtherMesh) {
		err = fmt.Errorf(`%w; give that mesh's secret, or one that "atoll new-secret" made from it`, err)
	} else if errors.Is(err, link.ErrDuplicateID) {
		err = fmt.Errorf("%w; keep this folder, which may hold saved writes, and start it under a new ID, so that they merge: --id NEW_ID --copy-of %s", err, cmp.Or(cfg.CopyOf, cfg.ID))
	} else if errors.Is(err, disk.ErrOtherNode) {
		err = fmt.Errorf("%w; to run it under a new ID, give the ID that it belongs to as --copy-of", err)
	}
	return err
}

func (f *serveFlags) logger(out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.logLevel}
	if f.logFormat == "json" {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}

// config checks the flags, and reads the secrets that they name.
func (f *serveFlags) config(log *slog.Logger) (cfg node.Config, err error) {
	cfg = f.node
	cfg.ID, cfg.RAM, cfg.Version, cfg.Log = f.id, uint64(f.ramGiB*(1<<30)), version(), log
	cfg.Dir, cfg.MaxStore = f.dir, int64(f.maxStoreMiB)<<20
	if err := f.check(); err != nil {
		return cfg, err
	}
	if cfg.Role, err = cache.ParseRole(f.role); err != nil {
		return cfg, fmt.Errorf("--role: %w", err)
	} else if cfg.Solo && cfg.Role == cache.RoleCache {
		return cfg, errors.New("--solo needs a whole copy, so it cannot go with --role cache")
	}
	if apps, http := node.ConnectionRoom(); apps < cfg.MaxConnections {
		cfg.MaxConnections = apps
		log.Warn("the limit on open files allows fewer connections; raise it with ulimit -n or LimitNOFILE", "app_connections", apps, "http_connections", http)
	}
	warn := func(path string) { log.Warn("other users can read a secret: set its mode to 600", "file", path) }
	if cfg.Secret, err = f.secret(warn); errors.Is(err, errNoSecret) {
		return cfg, fmt.Errorf(`%w in %s: to join a mesh, give --secret-file; to found one, run "atoll init"`, err, f.dir)
	} else if err != nil {
		return cfg, err
	}
	if cfg.OldSecret, err = settings.ReadSecret(f.oldSecretFile, oldSecretVariable, warn); err != nil {
		return cfg, fmt.Errorf(`read the old secret: %w; once the change is over, take that setting out`, err)
	}
	if len(cfg.OldSecret) > 0 {
		if secret.Folders(cfg.OldSecret) != secret.Folders(cfg.Secret) {
			return cfg, errors.New(`the secret and the old secret belong to different meshes; make the new one with "atoll new-secret"`)
		}
		if bytes.Equal(cfg.OldSecret, cfg.Secret) {
			return cfg, errors.New(`the secret is still the old one; "atoll serve --show-settings" without the old secret says where it comes from`)
		}
		if secret.Made(cfg.OldSecret) {
			log.Warn("the old secret is accepted too; take it away once every node has the new one")
		} else {
			cfg.ChosenSecret, cfg.OldSecret = cfg.OldSecret, nil
			log.Warn("the old secret could be guessed, so it only opens carried files and tokens; take it away once those are in")
		}
	}
	password, err := settings.ReadSecret(f.passwordFile, passwordVariable, warn)
	if err != nil {
		return cfg, fmt.Errorf("read the password: %w", err)
	}
	if len(password) > server.MaxPasswordBytes {
		return cfg, fmt.Errorf("the password is too long: the limit is %d bytes", server.MaxPasswordBytes)
	}
	cfg.Password = string(password)
	return cfg, nil
}

func (f *serveFlags) check() error {
	for _, address := range slices.Concat(f.node.Seeds, f.node.Advertise) {
		if _, _, err := node.SplitAddress(address); err != nil {
			return err
		}
	}
	switch {
	case !(f.ramGiB >= 0 && f.ramGiB <= 1<<20):
		return errors.New("--ram-gib must be from 0 to 1048576")
	case f.maxStoreMiB < 0 || f.maxStoreMiB > 1<<20:
		return errors.New("--max-store-mib must be from 0 to 1048576")
	case f.node.Timeout < 100*time.Millisecond || f.node.Timeout > time.Minute:
		return errors.New("--timeout must be from 100ms to 1m")
	case f.node.LongestTrip < time.Millisecond || timers.Trip(f.node.LongestTrip) > timers.Satellite:
		return fmt.Errorf("--longest-trip must be from 1ms to %v, which allows for a satellite", timers.Satellite)
	case f.logFormat != "text" && f.logFormat != "json":
		return errors.New("--log-format must be text or json")
	case f.node.HistoryAge != 0 && f.node.HistoryAge < time.Second:
		return errors.New("--history-age must be 1s or more, or 0 to keep all history")
	case f.node.MaxConnections < 1:
		return errors.New("--max-connections must be 1 or more")
	}
	return checkName("--site", f.node.Site)
}
