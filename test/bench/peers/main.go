// Command peers measures Atoll, Valkey and etcd one after another on loopback,
// with one load generator and the same durability. docs/internals/peers.md explains it.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"
)

const installHelp = `Install Valkey (7.2 or later) and etcd from Debian 13:
  apt-get install valkey-server etcd-server
or from conda-forge, and add DIR/bin to PATH:
  micromamba create -y -p DIR -c conda-forge valkey-server etcd
Both have an old etcd. For a recent one:
  mkdir DIR && cd DIR && go mod init peer && go get go.etcd.io/etcd/server/v3@v3.7.4
  go build -mod=mod -o etcd go.etcd.io/etcd/server/v3
Or leave a system out with -systems.`

type options struct {
	only                 *regexp.Regexp // figures; nil for all
	systems, dir         string
	atoll, valkey, etcd  string // programs
	keys, ioThreads      int
	sites                int // of Atoll, beside the host's
	writers, readers     int // connections
	warmUp, length, rest time.Duration

	features         bool
	members, repeats int
}

// A system is a product and its settings.
type system struct {
	program *string
	start   func(*cluster, *options) error
}

func systemsOf(o *options) map[string]system {
	return map[string]system{
		"atoll":          {&o.atoll, startAtoll},
		"valkey":         {&o.valkey, func(c *cluster, o *options) error { return startValkey(c, o, 1) }},
		"valkey-threads": {&o.valkey, func(c *cluster, o *options) error { return startValkey(c, o, o.ioThreads) }},
		"etcd":           {&o.etcd, startEtcd},
	}
}

func main() {
	var o options
	flag.BoolVar(&o.features, "features", false, "time each feature, as a share of the first system's rate")
	flag.IntVar(&o.members, "members", 100_000, "with -features, the size of the large inputs")
	flag.IntVar(&o.repeats, "repeats", 3, "with -features, the alternating runs, of which the median counts")
	flag.StringVar(&o.systems, "systems", "", "what to measure (default atoll,valkey,valkey-threads,etcd; with -features, valkey,atoll)")
	flag.Func("only", "take only the figures whose labels match this `pattern`", func(pattern string) (err error) {
		o.only, err = regexp.Compile(pattern)
		return err
	})
	flag.StringVar(&o.dir, "dir", ".", "where the temporary data goes; it must be on a real disk")
	flag.StringVar(&o.atoll, "atoll", "", "Atoll's program (default: build it)")
	flag.StringVar(&o.valkey, "valkey", "valkey-server", "Valkey's program")
	flag.StringVar(&o.etcd, "etcd", "etcd", "etcd's program")
	flag.IntVar(&o.keys, "keys", 2_000_000, "keys to store")
	flag.IntVar(&o.ioThreads, "io-threads", 8, "Valkey's io-threads in valkey-threads")
	flag.IntVar(&o.sites, "sites", 0, "more sites for Atoll's host to feed, with one keeper each")
	flag.IntVar(&o.writers, "writers", 256, "connections that write")
	flag.IntVar(&o.readers, "readers", 64, "connections that read")
	flag.DurationVar(&o.warmUp, "warm-up", 500*time.Millisecond, "uncounted load before each figure")
	flag.DurationVar(&o.length, "length", 0, "counted load for each figure (default 5s; with -features, 400ms)")
	flag.DurationVar(&o.rest, "rest", 20*time.Second, "idle time before the last look at memory")
	// With a thread for each of 32 cores, the generator itself held every system to about half its reads.
	threads := flag.Int("threads", min(8, runtime.NumCPU()), "the load generator's threads")
	if flag.Parse(); o.features {
		o.systems, o.length = cmp.Or(o.systems, "valkey,atoll"), cmp.Or(o.length, 400*time.Millisecond)
	}
	o.systems, o.length = cmp.Or(o.systems, "atoll,valkey,valkey-threads,etcd"), cmp.Or(o.length, 5*time.Second)
	runtime.GOMAXPROCS(*threads)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, &o, os.Stdout, os.Stderr)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o *options, out, progress io.Writer) error {
	if min(o.keys, o.ioThreads, o.writers, o.readers) < 1 || o.keys > maxKeys || o.length <= 0 {
		return fmt.Errorf("counts and -length must be positive, and -keys at most %d", maxKeys)
	}
	if o.features && (o.members < 200 || o.members > 1_000_000 || o.repeats < 1 || strings.Contains(o.systems, "etcd") || !strings.Contains(o.systems, "atoll")) {
		return errors.New("-features needs 200 to 1,000,000 -members, positive -repeats, and -systems with atoll and without etcd")
	}
	systems := systemsOf(o)
	dir, err := os.MkdirTemp(o.dir, ".peers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	names := strings.Split(o.systems, ",")
	if o.atoll == "" && slices.Contains(names, "atoll") {
		o.atoll = filepath.Join(dir, "program")
		if text, err := exec.CommandContext(ctx, "go", "build", "-o", o.atoll, "atoll/cmd/atoll").CombinedOutput(); err != nil {
			return fmt.Errorf("build Atoll: %w\n%s", err, text)
		}
	}
	for _, name := range names {
		s, ok := systems[name]
		if !ok {
			return fmt.Errorf("unknown system %q: want atoll, valkey, valkey-threads or etcd", name)
		}
		if _, err := exec.LookPath(*s.program); err != nil {
			return fmt.Errorf("%w\n%s", err, installHelp)
		}
	}

	if o.features {
		return compareFeatures(ctx, o, dir, out, progress)
	}
	keys := newKeys(o.keys)
	var results []*result
	for _, name := range names {
		c := &cluster{ctx: ctx, dir: filepath.Join(dir, name), progress: progress}
		if err = os.Mkdir(c.dir, 0o700); err == nil {
			err = systems[name].start(c, o)
		}
		var more []*result
		if err == nil {
			more, err = measure(c, o, keys)
		}
		if err = errors.Join(err, c.stop(err != nil)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		results = append(results, more...)
	}
	return printTable(out, results)
}

func printTable(out io.Writer, results []*result) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, r := range results {
		fmt.Fprint(w, "\t", r.name)
	}
	for i, f := range results[0].figures {
		fmt.Fprint(w, "\n", f.label)
		for _, r := range results {
			fmt.Fprintf(w, "\t%.0f", r.figures[i].value)
		}
	}
	fmt.Fprintln(w)
	return w.Flush()
}
