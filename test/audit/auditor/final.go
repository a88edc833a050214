package auditor

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"
)

func readOf(key string) *op {
	if collectionCommands[family(key)] != nil {
		return &op{Cmd: "members", Key: key}
	}
	if family(key) == "queue" {
		return &op{Cmd: "items", Key: key}
	}
	if family(key) == "log" {
		return &op{Cmd: "xrange", Key: key}
	}
	return get(key)
}

// snapshot reads every key and its history from one node.
func snapshot(n node, keys []string) (map[string]entry, error) {
	c, err := n.dial(n.Resp)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	all := map[string]entry{}
	for batch := range slices.Chunk(keys, 500) {
		for _, key := range batch {
			c.queue(readOf(key).args()...)
		}
		for _, key := range batch {
			c.queue("ATOLL.CONFLICTS", strings.TrimSuffix(key, "#0")) // its first field stands for a whole hash
		}
		c.flush()
		values := make([]reply, len(batch))
		for i := range values {
			values[i], _ = c.read() // a failure shows in the next
		}
		for i, key := range batch {
			value := values[i]
			history, err := c.read()
			if err != nil || value.failed || history.failed {
				return nil, fmt.Errorf("%s: %s %s %v", key, value.text, history.text, err)
			}
			read := readOf(key)
			read.take(value)
			e := entry{Value: read.Value, Version: read.Version, Trios: read.List, IDs: read.IDs}
			for _, l := range history.list {
				e.History = append(e.History, loser{l.field("value"), l.field("version"), l.field("time"), l.field("node")})
			}
			if read.args()[0] == "ATOLL.GET" && value.field("conflicts") != fmt.Sprint(len(e.History)) {
				return nil, fmt.Errorf("%s: conflicts is %s, but %d are listed", key, value.field("conflicts"), len(e.History))
			}
			all[key] = e
		}
	}
	return all, nil
}

// converge compares the nodes until they agree. No comparison starts past the deadline.
func (r *record) converge() {
	set := map[string]bool{debited: true, credited: true}
	for _, o := range r.Ops {
		set[o.Key] = true
		if o.Cmd == "mset" {
			for _, key := range members(o.Key) {
				set[key] = true
			}
		}
	}
	for row := range examples {
		set[exampleKey(row)] = true
	}
	keys := slices.Sorted(maps.Keys(set))
	stopped := time.Now()
	for time.Sleep(freshness); time.Since(stopped) < convergence; time.Sleep(time.Second) {
		r.Agreed, r.Differ = time.Since(stopped), nil
		copies, errs := make([]map[string]entry, len(r.Nodes)), make([]error, len(r.Nodes))
		var all sync.WaitGroup
		for n := range r.Nodes {
			all.Go(func() { copies[n], errs[n] = snapshot(r.Nodes[n], keys) })
		}
		all.Wait()
		r.Final = copies[0]
		for n, node := range r.Nodes {
			if errs[n] != nil {
				r.Differ = append(r.Differ, fmt.Sprint(node.ID, ": ", errs[n]))
			} else if i := slices.IndexFunc(keys, func(k string) bool { return !reflect.DeepEqual(copies[n][k], r.Final[k]) }); i >= 0 {
				r.Differ = append(r.Differ, fmt.Sprint(keys[i], " is ", r.Final[keys[i]], ", but on ", node.ID, " ", copies[n][keys[i]]))
			}
		}
		if r.Differ == nil {
			return
		}
	}
}

// askNodes notes each node's host, and whether it serves the roaming sessions.
func (r *record) askNodes(clients []*client) {
	for _, node := range r.Nodes {
		c, err := node.dial(node.Resp)
		if err != nil {
			r.Hosts = append(r.Hosts, err.Error())
			continue
		}
		status, _ := c.do("ATOLL.STATUS")
		r.Hosts = append(r.Hosts, status.field("host"))
		for _, roamer := range clients {
			if roamer.token == "" {
				continue
			}
			taken, _ := c.do("ATOLL.SESSION", roamer.token)
			if got, err := c.do("GET", "reg:0"); err != nil || got.failed || taken.failed {
				r.Stuck = append(r.Stuck, fmt.Sprintf("%s refuses session %d: %s %s %v", node.ID, roamer.session, taken.text, got.text, err))
				break
			}
		}
		c.Close()
	}
}
