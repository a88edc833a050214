package mesh

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"atoll/test/drill/scenario"
)

// electionPatience is longer than any election may take.
var electionPatience = 8 * time.Second

// resolve replaces host, standby and last by IDs, and gives the new meaning of last.
func (m *Mesh) resolve(events []scenario.Event) ([]scenario.Event, string, error) {
	events = slices.Clone(events)
	last := m.last
	known := map[string]leaders{} // so that a host and a standby come from one epoch
	var errs []error
	lookUp := func(name string) string {
		role, site, isRole := scenario.Role(name)
		switch {
		case name == scenario.Last && last == "":
			errs = append(errs, errors.New("node is last, but no earlier event named a node"))
		case name == scenario.Last:
			return last
		case isRole && len(errs) == 0:
			if _, ok := known[site]; !ok {
				found, err := m.awaitLeaders(site)
				if err != nil {
					errs = append(errs, fmt.Errorf("cannot tell which node is %s: %w", name, err))
				}
				known[site] = found
			}
			if role == scenario.Host {
				return known[site].host
			}
			return known[site].standby
		}
		return name
	}
	for i := range events {
		e := &events[i]
		if e.Node != "" {
			e.Node = lookUp(e.Node)
			last = e.Node
		}
		e.Sides = slices.Clone(e.Sides)
		for s, side := range e.Sides {
			e.Sides[s] = make([]string, len(side))
			for n, name := range side {
				e.Sides[s][n] = lookUp(name)
			}
		}
	}
	return events, last, errors.Join(errs...)
}

type leaders struct{ host, standby string }

func (m *Mesh) awaitLeaders(site string) (leaders, error) {
	for began := time.Now(); ; {
		island := m.island(site)
		found, members, err := m.askLeaders(island)
		// A host that misses part of its island is about to merge, and may give way.
		settled := members >= len(island) || time.Since(began) > electionPatience/4
		if err == nil && settled || time.Since(began) > electionPatience {
			return found, err
		}
		select {
		case <-time.After(25 * time.Millisecond):
		case <-m.ctx.Done():
			return leaders{}, errClosed
		}
	}
}

// island lists, best first, the true island of a site's first running node.
// With no site it is the largest; of equals, the one with the best node.
func (m *Mesh) island(site string) []int {
	islands := m.state.Load().Islands()
	sizes := map[int]int{}
	for _, island := range islands {
		if island >= 0 {
			sizes[island]++
		}
	}
	chosen := -1
	if site == "" {
		for _, node := range m.ranked(nil) {
			if sizes[islands[node]] > sizes[chosen] {
				chosen = islands[node]
			}
		}
	}
	for node, n := range m.nodes {
		if n.Site == site && chosen < 0 {
			chosen = islands[node]
		}
	}
	return m.ranked(func(node int) bool { return chosen >= 0 && islands[node] == chosen })
}

// askLeaders believes an island's top nodes if they agree with each other and
// with the host that they name, and name nodes that are truly in the island.
// It also gives the size of that host's view.
func (m *Mesh) askLeaders(island []int) (leaders, int, error) {
	const witnesses = 5
	if len(island) < 2 {
		return leaders{}, 0, errors.New("fewer than two nodes run in that island")
	}
	var answers []leaders
	for _, node := range island {
		if answer, _ := askStatus(m.nodes[node].RESP); answer.host != "" {
			if answers = append(answers, answer); len(answers) == witnesses {
				break
			}
		}
	}
	if len(answers) == 0 {
		return leaders{}, 0, errors.New("no node of that island names a host")
	}
	named := answers[0]
	host := m.scenario.NodeIndex(named.host)
	if !slices.Contains(island, host) || !slices.Contains(island, m.scenario.NodeIndex(named.standby)) {
		return leaders{}, 0, fmt.Errorf("its nodes name host %q and standby %q, which are not both in that island", named.host, named.standby)
	}
	own, members := askStatus(m.nodes[host].RESP)
	if len(slices.Compact(append(answers, own))) > 1 {
		return leaders{}, 0, errors.New("the nodes of that island disagree")
	}
	return named, members, nil
}

// askStatus reads ATOLL.STATUS in RESP2. A node that does not answer names no one.
func askStatus(addr string) (named leaders, members int) {
	const timeout = 500 * time.Millisecond
	conn, err := net.DialTimeout("tcp", addr, timeout)
	if err != nil {
		return leaders{}, 0
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(timeout))
	fmt.Fprint(conn, "*1\r\n$12\r\nATOLL.STATUS\r\n")
	lines := bufio.NewScanner(conn) // no value in this reply holds a line break
	next := func() string {
		lines.Scan()
		line := lines.Text()
		if strings.HasPrefix(line, "$") && line != "$-1" {
			lines.Scan()
			return lines.Text()
		}
		return strings.TrimPrefix(strings.TrimPrefix(line, "$-1"), "+")
	}
	count, _ := strconv.Atoi(strings.TrimPrefix(next(), "*"))
	status := map[string]string{}
	for range min(count/2, 100) {
		name := next()
		status[name] = next()
	}
	members, _ = strconv.Atoi(strings.TrimPrefix(status["members"], ":"))
	return leaders{host: status["host"], standby: status["standby"]}, members
}
