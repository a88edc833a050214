package drill

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/report"
)

// standing is what a node says of itself at the end. It is zero if it gave no answer.
type standing struct {
	load.Status
	fingerprint string // of a keeper
}

func (s standing) isCache() bool { return s.Role == load.Cache }

// standings asks some nodes, and gives the answers by node.
func (d *drill) standings(ctx context.Context, nodes []int) []standing {
	all := make([]standing, len(d.nodes))
	d.each(ctx, nodes, len(nodes), func(node int, c *load.Client) (err error) {
		all[node], err = askStanding(c)
		return err
	})
	return all
}

func askStanding(c *load.Client) (s standing, err error) {
	if s.Status, err = c.Status(); s.Role == load.Keeper {
		s.fingerprint, err = c.Info("atoll_fingerprint")
	}
	return s, err
}

// keepersOf leaves out the caches. A node that did not answer may be a keeper.
func keepersOf(nodes []int, standings []standing) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return standings[node].isCache() })
}

// reading is what some islands' nodes held.
type reading struct {
	islands [][]int // each has a keeper first, if it has any
	// dumps are by node. The first of an island has an entry for every key, and
	// the others only those that differ. A keeper's Fingerprint hashes its answers.
	dumps []check.Dump
	errs  []error // by node
}

// read reads every key from each keeper, and a sample through each cache.
//
// That can take longer than the promise allows, so the keepers' own fingerprints
// date the reading: if one is the same afterwards as it was at a time before,
// what was read is what the node held then. They never decide whether nodes agree.
func (d *drill) read(ctx context.Context, islands [][]int, before []standing, at time.Duration) reading {
	r := reading{dumps: make([]check.Dump, len(d.nodes)), errs: make([]error, len(d.nodes))}
	all := slices.Concat(islands...)
	whole := len(keepersOf(all, before))
	d.say("Reading %s keys and their conflicts from each of %d keepers, and a sample through %d caches",
		report.Count(int64(d.keys.Len())), whole, len(all)-whole)
	var done atomic.Int64
	defer every(5*time.Second, func() { d.say("  %d of %d nodes read", done.Load(), len(all)) })()
	began, shares := time.Now(), d.shares(all, before)
	for _, nodes := range islands {
		keepers := keepersOf(nodes, before)
		caches := slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return !before[node].isCache() })
		r.islands = append(r.islands, slices.Concat(keepers, caches))
		var reference []check.Entry
		read := func(node int, c *load.Client) error {
			dump := check.Dump{Node: node}
			if dump.Fingerprint, dump.Entries, r.errs[node] = c.Dump(d.keys, shares[node], reference); before[node].isCache() {
				dump.Fingerprint = ""
			}
			dump.At = d.now()
			r.dumps[node] = dump
			done.Add(1)
			return nil
		}
		for len(keepers) > 0 && reference == nil {
			d.each(ctx, keepers[:1], 1, read)
			reference, keepers = r.dumps[keepers[0]].Entries, keepers[1:]
		}
		var both sync.WaitGroup
		// Half the cores are for the nodes, which must also stay fresh.
		both.Go(func() { d.each(ctx, keepers, runtime.GOMAXPROCS(0)/2, read) })
		both.Go(func() { d.each(ctx, caches, 2*runtime.GOMAXPROCS(0), read) })
		both.Wait()
	}
	d.say("Read them in %.1f s", time.Since(began).Seconds())
	after := d.standings(ctx, all)
	for _, nodes := range r.islands {
		still := true // a cache shows what its keepers hold, so it takes its date from them
		for _, node := range nodes {
			same := unchanged(node, nodes, before, after)
			if same || still && before[node].isCache() {
				r.dumps[node].At = d.rests.since(node, before, at)
			}
			still = still && (same || before[node].isCache())
		}
	}
	return r
}

// unchanged reports whether a keeper showed the same data throughout a reading. A stand-in may have dropped its copy
// meanwhile. It then answered through the island's other keepers, so all of them must still have what it had.
func unchanged(node int, island []int, before, after []standing) bool {
	had := before[node].fingerprint
	sources := []int{node}
	if after[node].isCache() {
		sources = keepersOf(island, after)
	}
	return had != "" && len(sources) > 0 && !slices.ContainsFunc(sources, func(keeper int) bool {
		return before[keeper].fingerprint != had || after[keeper].fingerprint != had
	})
}

// shares says, by node, which keys to read from it.
func (d *drill) shares(nodes []int, standings []standing) []load.Share {
	shares := slices.Repeat([]load.Share{load.All}, len(d.nodes))
	sites := make([][]int, len(d.sc.Sites))
	for _, node := range nodes {
		if site := d.nodes[node].Site; standings[node].isCache() {
			sites[site] = append(sites[site], node)
		}
	}
	for site, caches := range sites {
		for nth, node := range caches {
			shares[node] = d.keys.Sample(site, nth, len(caches))
		}
	}
	return shares
}

// problem is nil if every node was read, and each island's answers were the same.
func (r *reading) problem() error {
	for _, nodes := range r.islands {
		for i, node := range nodes {
			if r.errs[node] == nil && i > 0 && len(r.dumps[node].Entries) > 0 {
				return errors.New("the nodes' answers differ")
			}
		}
	}
	return cmp.Or(r.errs...)
}

// all lists the dumps of the nodes that could be read.
func (r *reading) all() (dumps []check.Dump) {
	for _, node := range slices.Concat(r.islands...) {
		if r.errs[node] == nil {
			dumps = append(dumps, r.dumps[node])
		}
	}
	return dumps
}
