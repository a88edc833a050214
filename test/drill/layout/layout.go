// Package layout places a scenario's nodes on real machines, and gives the
// commands that start them.
package layout

import (
	"errors"
	"fmt"
	"math"
	"net"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"atoll/test/drill/mesh"
	"atoll/test/drill/scenario"
)

// Each node takes three ports in a row.
const (
	meshPort = iota
	respPort
	httpPort
	portsPerNode
)

// Layout says where and how a scenario's nodes run.
type Layout struct {
	Scenario *scenario.Scenario
	Hosts    []string // the machines' names or addresses
	Port     int      // the first node's first port
	Bind     string   // the address to listen on

	// These are as the machines see them.
	Binary, Dir, SecretFile, PasswordFile string
	Role                                  string
}

// Check reports a layout that cannot work.
func (l *Layout) Check() error {
	if len(l.Hosts) == 0 || slices.Contains(l.Hosts, "") {
		return errors.New("give the name of each machine")
	}
	if ports := portsPerNode * len(l.Scenario.Nodes()); l.Port < 1 || l.Port+ports-1 > math.MaxUint16 {
		return fmt.Errorf("the nodes need %d ports, which do not fit from %d on", ports, l.Port)
	}
	return nil
}

// Nodes is the content of nodes.json. Sites take the machines in turn. With
// more machines than sites, a site's nodes take its machines in turn.
func (l *Layout) Nodes() (nodes []mesh.Node) {
	sites := l.Scenario.Sites
	for i, spec := range l.Scenario.Nodes() {
		var own []string
		for h := spec.Site % len(l.Hosts); h < len(l.Hosts); h += len(sites) {
			own = append(own, l.Hosts[h])
		}
		host := own[0]
		if len(l.Hosts) > len(sites) {
			host = own[i%len(own)]
		}
		nodes = append(nodes, mesh.Node{ID: spec.ID, Site: sites[spec.Site].Name, RAMGiB: spec.RAMGiB,
			RESP: l.address(host, i, respPort), HTTP: l.address(host, i, httpPort), Dir: path.Join(l.Dir, spec.ID)})
	}
	return nodes
}

func (l *Layout) address(host string, node, port int) string {
	return net.JoinHostPort(host, strconv.Itoa(l.Port+portsPerNode*node+port))
}

// Host is the machine of an entry in nodes.json.
func Host(n mesh.Node) string {
	host, _, _ := net.SplitHostPort(n.RESP)
	return host
}

// Select lists the nodes that some names stand for. A name is a node's, or else
// a site's, or else a machine's.
func Select(nodes []mesh.Node, names ...string) (chosen []int, err error) {
	kinds := []func(mesh.Node) string{func(n mesh.Node) string { return n.ID }, func(n mesh.Node) string { return n.Site }, Host}
	for _, name := range names {
		before := len(chosen)
		for k := 0; k < len(kinds) && len(chosen) == before; k++ {
			for i, n := range nodes {
				if kinds[k](n) == name {
					chosen = append(chosen, i)
				}
			}
		}
		if len(chosen) == before {
			return nil, fmt.Errorf("no node, site or machine is named %q", name)
		}
	}
	slices.Sort(chosen)
	return slices.Compact(chosen), nil
}

// Script is the shell lines that start some nodes in the background. With found,
// it first founds the mesh, if the top-ranked node is among them.
func (l *Layout) Script(chosen []int, found bool) string {
	nodes, specs := l.Nodes(), l.Scenario.Nodes()
	ranked := make([][]int, len(l.Scenario.Sites))
	for i, spec := range specs {
		ranked[spec.Site] = append(ranked[spec.Site], i)
	}
	for _, site := range ranked {
		slices.SortFunc(site, func(a, b int) int { return scenario.CompareRank(specs[b], specs[a]) })
	}
	var script strings.Builder
	fmt.Fprintln(&script, quote("mkdir", "-p", l.Dir))
	if founder := l.Scenario.Founder(); found && slices.Contains(chosen, founder) {
		n := nodes[founder]
		fmt.Fprintln(&script, quote(l.Binary, "init", "--dir", n.Dir, "--id", n.ID, "--secret-file", l.SecretFile), ">/dev/null || exit")
	}
	for _, i := range chosen {
		n := nodes[i]
		var addrs []string
		for _, seed := range seeds(ranked, specs[i].Site, i) {
			addrs = append(addrs, l.address(Host(nodes[seed]), seed, meshPort))
		}
		// As variables, which an earlier release ignores.
		variables := fmt.Sprintf("ATOLL_BEACONS=false ATOLL_SOLO=%t", specs[i].Solo)
		if trip := l.Scenario.LongestTrip; trip != 0 {
			variables += " ATOLL_LONGEST_TRIP=" + trip.String()
		}
		fmt.Fprintf(&script, "env %s %s >>%s 2>&1 &\n", variables, quote(l.Binary, "serve", "--dir", n.Dir, "--id", n.ID, "--site", n.Site,
			"--ram-gib", strconv.Itoa(n.RAMGiB), "--role", l.Role, "--listen", l.address(l.Bind, i, meshPort),
			"--advertise", l.address(Host(n), i, meshPort), "--seed", strings.Join(addrs, ","),
			"--resp", l.address(l.Bind, i, respPort), "--http", l.address(l.Bind, i, httpPort),
			"--secret-file", l.SecretFile, "--password-file", l.PasswordFile), quote(n.Dir+".log"))
	}
	return script.String()
}

// seeds gives a node its site's top two. Those also get every other site's top node.
func seeds(ranked [][]int, site, node int) []int {
	top := ranked[site][:min(2, len(ranked[site]))]
	all := slices.Clone(top)
	for other := 0; other < len(ranked) && slices.Contains(top, node); other++ {
		if other != site {
			all = append(all, ranked[other][0])
		}
	}
	return slices.DeleteFunc(all, func(seed int) bool { return seed == node })
}

var plainWord = regexp.MustCompile(`^[A-Za-z0-9_./:,-]+$`)

func quote(words ...string) string {
	quoted := slices.Clone(words)
	for i, word := range words {
		if !plainWord.MatchString(word) {
			quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}
