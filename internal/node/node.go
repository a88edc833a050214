// Package node is the real process around a member.Node: its socket, clock, disk
// and goroutines, and the ports for apps and operators. It runs on Linux.
package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"atoll/internal/api/meter"
	"atoll/internal/api/server"
	"atoll/internal/api/web"
	"atoll/internal/data/record"
	"atoll/internal/data/secret"
	"atoll/internal/data/timers"
	"atoll/internal/role/cache"
	"atoll/internal/role/member"
	"atoll/internal/storage/disk"
)

// Config is a node's settings. Addresses are host:port.
type Config struct {
	FS        disk.FS
	ID, Site  string
	CopyOf    string // the node that the folder was made for, if it is another
	RAM       uint64 // bytes; 0 reads it from the machine
	Dir       string // FS's path, if it has one
	MaxStore  int64  // bytes; 0 derives it from the memory
	Role      cache.Role
	Secret    []byte
	OldSecret []byte // also accepted while the mesh changes its secret
	// ChosenSecret is an old one that could be guessed. It makes no link, but its carried files and tokens are taken.
	ChosenSecret []byte

	Listen    string   // the mesh's UDP socket
	Advertise []string // where peers can reach it; by default, on every interface
	Seeds     []string // peers to try first
	Beacons   bool     // find peers on the local networks too

	RESP           string
	Password       string
	Timeout        time.Duration
	MaxConnections int
	HistoryAge     time.Duration
	Solo           bool
	LongestTrip    time.Duration // 0 for the default

	HTTP    string // empty for none
	Pprof   bool
	Origins []string // whose pages may use that port

	TLSCertFile, TLSKeyFile string // with these, both TCP ports speak only TLS

	// BeforeServing, unless it is nil, runs once nothing else can fail the start. An error ends it.
	BeforeServing func() error

	ClockOffsetFile string // holds a duration that is added to the wall clock
	Version         string
	Log             *slog.Logger
}

// Run serves until ctx ends or the node meets a fatal error. It calls started,
// on another goroutine, once the folder is replayed and the ports are open.
func Run(ctx context.Context, cfg Config, started func()) error {
	enlargeHeap()
	origins, err := allowedOrigins(cfg)
	if err != nil {
		return err
	}
	respAddr, httpAddr, err := appAddresses(cfg)
	if err != nil {
		return err
	}
	secure, err := loadTLS(cfg.TLSCertFile, cfg.TLSKeyFile)
	if err != nil {
		return err
	}
	l, err := newLoop(cfg.Listen, cfg.Log)
	if err != nil {
		return err
	}
	defer l.close()
	tuner := newTuner(bootTime())
	defer tuner.close()
	if err := l.boot(ctx, cfg); err != nil {
		return err
	}

	// Only now, after the replay, can these ports tell the truth.
	var apps net.Listener
	if apps, err = net.ListenTCP("tcp", respAddr); err != nil {
		return fmt.Errorf("open the app port: %w", err)
	}
	defer apps.Close()
	var browsers net.Listener
	if httpAddr != nil {
		if browsers, err = net.ListenTCP("tcp", httpAddr); err != nil {
			return fmt.Errorf("open the HTTP port: %w", err)
		}
		defer browsers.Close()
	}
	if secure != nil {
		apps = server.TLSListener(apps, secure)
	}
	ports := []any{"mesh", l.udp.local, "resp", apps.Addr()}
	node := newObserver(backend{l.node, l}, cfg.Version)
	memory, _ := usableMemory(machineMemory())
	srv, err := server.New(server.Config{
		Mesh: secret.MeshOf(cfg.Secret), Renamed: len(cfg.ChosenSecret) > 0, Node: record.WriterOf(cfg.ID), Password: cfg.Password, Timeout: cfg.Timeout,
		MaxConnections: cfg.MaxConnections, Folder: cfg.FS, Boot: bootID(), Version: cfg.Version, Log: cfg.Log, Tight: l.node.Tight, Lost: l.node.Lost,
		Users: node, Secret: string(cfg.Secret), WithBroker: l.withBroker, Memory: memory, WriteTrip: l.node.WriteTrip,
	}, node)
	if err != nil {
		return fmt.Errorf("open the app port: %w", err)
	}
	defer srv.Close()
	l.node.Broker().Deliver, l.node.Broker().Busy = srv.Deliver, srv.Busy
	l.node.FollowUsers(srv.FollowUsers)
	if err := l.serve(srv.Poller()); err != nil {
		return err
	}
	if cfg.BeforeServing != nil {
		if err := cfg.BeforeServing(); err != nil {
			return err
		}
	}
	l.node.CountCommands(srv.Meter().Total)
	node.traffic = meter.NewHistory(srv.Meter(), time.Now())
	door := &server.Door{Server: srv}
	if browsers != nil {
		ports = append(ports, "http", browsers.Addr())
		handler := web.New(web.Config{Node: node, Meter: srv.Meter(), Traffic: node.traffic, Profiles: cfg.Pprof, Origins: origins,
			Connect: door.Connect, Ceiling: srv.Ceiling, User: srv.User, Doubt: srv.Doubt,
			Timeout: cmp.Or(cfg.Timeout, server.DefaultTimeout)})
		defer serveHTTP(browsers, handler, secure, cfg)()
	}
	cfg.Log.Info("listening", ports...)

	// The loop outlives the app port, so writes in flight get their answers.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { node.stopping.Store(true); door.Close(); apps.Close(); l.post(l.node.Retire) })
	var helpers sync.WaitGroup
	helpers.Go(started)
	helpers.Go(func() {
		srv.Serve(apps)
		l.post(func(now time.Duration) { l.drained = true; l.node.Drained(now) })
	})
	helpers.Go(func() { node.traffic.Run(ctx) })
	helpers.Go(func() { l.watchAddresses(ctx, cfg) })
	helpers.Go(func() { l.watchSeeds(ctx, cfg) })
	go l.watchRoom(ctx, cfg) // a hung disk must not hold up a stop
	err = l.run(func(now time.Duration) {
		srv.Changed(now)
		tuner.step(now, l.pacer.LongJobs.Load() > 0, l.node.Store() != nil)
	})
	if err != nil {
		return err
	}
	helpers.Wait()
	cfg.Log.Info("stopped")
	return nil
}

// boot replays the folder.
func (l *loop) boot(ctx context.Context, cfg Config) (err error) {
	if cfg.RAM == 0 {
		if cfg.RAM, err = machineRAM(); err != nil {
			return err
		}
	}
	// Names are often out of reach during a split, and known peers may do.
	brief, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	if l.addresses, err = advertised(brief, cfg.Advertise, l.udp.local); err != nil {
		cfg.Log.Warn("cannot find all of this node's addresses", "error", err)
	}
	if l.seeds, err = l.resolveSeeds(brief, cfg.Seeds); err != nil {
		cfg.Log.Warn("cannot resolve a seed", "error", err)
	}
	cfg.Log.Info("starting", "node", cfg.ID, "site", cfg.Site, "ram_mib", cfg.RAM>>20, "addresses", l.addresses, "version", cfg.Version)
	m, _ := measure(cfg, machineMemory()) // the disk is tried again in a moment
	l.node, err = member.New(
		member.Config{ID: cfg.ID, CopyOf: cfg.CopyOf, Site: cfg.Site, RAM: cfg.RAM, Capacity: m.Capacity(), Role: cfg.Role, Secret: cfg.Secret, OldSecret: cfg.OldSecret, ChosenSecret: cfg.ChosenSecret,
			HistoryAge: cfg.HistoryAge, Solo: cfg.Solo, LongestTrip: timers.Trip(cfg.LongestTrip), Addresses: l.addresses, Seeds: l.seeds},
		member.Env{FS: cfg.FS, Runner: l, Pacer: &l.pacer, Send: l.udp.send, Rand: &l.rand, Wall: wallClock(cfg.ClockOffsetFile), Boot: bootID(), Log: cfg.Log, Scripts: server.NewScripts()},
		bootTime())
	if err == nil {
		l.node.Measured(m)
	}
	return err
}
