package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// startAtoll measures at the host, as the others are measured at their leaders,
// and at the node that is neither host nor standby, as most apps are. Features are timed at a cache too.
func startAtoll(c *cluster, o *options) error {
	ids, roles, sites := []string{"a", "b", "c"}, []string{"keeper", "keeper", "keeper"}, []string{"main", "main", "main"}
	if o.features {
		ids, roles, sites = append(ids, "d"), append(roles, "cache"), append(sites, "main")
	}
	for i := range o.sites {
		name := fmt.Sprint("far", i)
		ids, roles, sites = append(ids, name), append(roles, "keeper"), append(sites, name)
	}
	addrs, err := freeAddresses(3 * len(ids))
	if err != nil {
		return err
	}
	mesh, web := addrs[len(ids):], addrs[2*len(ids):]
	founder := filepath.Join(c.dir, ids[0])
	if text, err := exec.CommandContext(c.ctx, o.atoll, "init", "--dir", founder, "--id", ids[0]).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, text)
	}
	pids := make([]int, len(ids))
	for i, id := range ids {
		args := []string{"serve", "--dir", filepath.Join(c.dir, id), "--id", id, "--ram-gib", strconv.Itoa(32 >> min(i, 3)), "--site", sites[i],
			"--resp", addrs[i], "--listen", mesh[i], "--advertise", mesh[i], "--http", web[i], "--role", roles[i]}
		if i > 0 {
			args = append(args, "--seed", mesh[0], "--secret-file", filepath.Join(founder, "secret"))
		}
		if pids[i], err = c.spawn(o.atoll, args...); err != nil {
			return err
		}
	}
	third, ready := 2, map[string]string{"keeper": "atoll_ready:1", "cache": "atoll_fresh:1"}
	for i := range ids {
		err := c.await(func() error {
			text, err := info(addrs[i], "process_id:"+strconv.Itoa(pids[i]), "atoll_host:a", "atoll_members:"+strconv.Itoa(len(ids)), "atoll_role:"+roles[i], ready[roles[i]])
			if strings.Contains(text, "atoll_standby:c") {
				third = 1
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	enter := func(name string, i int) {
		c.entrances = append(c.entrances, entrance{name: "atoll/" + name, pid: pids[i], ways: dialRESP(addrs[i], okIsEnough), addr: addrs[i], http: web[i]})
	}
	enter("host", 0)
	if enter("third", third); o.features {
		enter("cache", 3)
	}
	return nil
}

func startValkey(c *cluster, o *options, threads int) error {
	addrs, err := freeAddresses(2)
	if err != nil {
		return err
	}
	start := func(addr string, more ...string) (pid int, err error) {
		host, port, _ := net.SplitHostPort(addr)
		dir := filepath.Join(c.dir, port)
		if err := os.Mkdir(dir, 0o700); err != nil {
			return 0, err
		}
		if pid, err = c.spawn(o.valkey, append([]string{"--bind", host, "--port", port, "--dir", dir, "--save", "",
			"--appendonly", "yes", "--appendfsync", "always", "--repl-diskless-sync-delay", "0"}, more...)...); err != nil {
			return 0, err
		}
		return pid, c.await(func() error { _, err := info(addr, "process_id:"+strconv.Itoa(pid)); return err })
	}
	pid, err := start(addrs[0], "--io-threads", strconv.Itoa(threads))
	if err != nil {
		return err
	}
	host, port, _ := net.SplitHostPort(addrs[0])
	if _, err := start(addrs[1], "--replicaof", host, port); err != nil {
		return err
	}
	c.entrances = []entrance{{name: "valkey/threads=" + strconv.Itoa(threads), pid: pid, ways: dialRESP(addrs[0], waitInRound, waitAfterOKs), addr: addrs[0], valkey: true}}
	return c.await(func() error {
		_, err := info(addrs[1], "master_link_status:up", "aof_enabled:1", "aof_rewrite_in_progress:0", "aof_rewrite_scheduled:0")
		return err
	})
}

func startEtcd(c *cluster, o *options) error {
	addrs, err := freeAddresses(6) // for clients, then for peers
	if err != nil {
		return err
	}
	var members []string
	for i, addr := range addrs[3:] {
		members = append(members, fmt.Sprintf("%d=http://%s", i, addr))
	}
	pids := make([]int, len(members))
	for i := range members {
		name, clients, peers := strconv.Itoa(i), "http://"+addrs[i], "http://"+addrs[3+i]
		pids[i], err = c.spawn(o.etcd, "--name", name, "--data-dir", filepath.Join(c.dir, name), "--log-level", "error",
			"--listen-client-urls", clients, "--advertise-client-urls", clients, "--listen-peer-urls", peers,
			"--initial-advertise-peer-urls", peers, "--initial-cluster", strings.Join(members, ","),
			"--quota-backend-bytes", strconv.Itoa(8<<30))
		if err != nil {
			return err
		}
	}
	return c.await(func() (err error) {
		for i, pid := range pids {
			if err = checkLeader(addrs[i]); err == nil {
				c.entrances = []entrance{{name: "etcd", pid: pid, ways: []dialer{func() (client, error) { return dialEtcd(addrs[i]), nil }}}}
				break
			}
		}
		return err
	})
}
