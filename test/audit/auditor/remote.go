package auditor

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"
)

const (
	// A machine without power closes no connection, so the load gives one up after this silence.
	remotePatience = 4 * time.Second
	// ATOLL.OUTCOME must still be asked within its 10 minutes.
	longestRun = 8 * time.Minute
)

// RecordRemote puts a running mesh under load while someone else applies the faults.
func RecordRemote(file, password, dir string, length time.Duration) error {
	if dir == "" || length <= 0 || length > longestRun {
		return fmt.Errorf("-nodes needs -dir, and a -for of at most %s", longestRun)
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	m := &mesh{patience: remotePatience}
	if err := json.Unmarshal(text, &m.nodes); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	if len(m.nodes) < 2 {
		return fmt.Errorf("%s: a mesh needs two nodes", file)
	}
	for n := range m.nodes {
		m.nodes[n].password = password
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := m.awaitNew(); err != nil {
		return err
	}
	m.began = time.Now()
	fmt.Printf("the load runs from %.3f to %.3f, in Unix time\n", unix(m.began), unix(m.began.Add(length)))
	r, err := m.observe(1, func(r *record) {
		r.Remote = true
		m.wait(length)
	})
	if err != nil {
		return err
	}
	if err := r.write(dir); err != nil {
		return err
	}
	fmt.Printf("recorded %d commands; nothing is checked until -recheck with -faults\n", len(r.Ops))
	return nil
}

func unix(t time.Time) float64 { return float64(t.UnixMilli()) / 1000 }

var errUsed = errors.New("the mesh has keys already, which would look like invented values; start a new one")

// awaitNew waits until the mesh is whole and at rest, which the checks take it to be at time 0.
func (m *mesh) awaitNew() error {
	deadline := time.Now().Add(time.Minute)
	for n := 0; n < len(m.nodes); {
		switch err := m.atRest(m.nodes[n]); {
		case err == nil:
			n++
		case errors.Is(err, errUsed), errors.Is(err, errInfo), time.Now().After(deadline):
			return fmt.Errorf("%s: %w", m.nodes[n].ID, err)
		default:
			n = 0
			time.Sleep(pollEvery)
		}
	}
	return nil
}

func (m *mesh) atRest(n node) error {
	c, err := n.dial(n.Resp)
	if err != nil {
		return err
	}
	defer c.Close()
	f, err := c.info()
	if err != nil {
		return err
	}
	host := slices.IndexFunc(m.nodes, func(h node) bool { return h.ID == f["host"] })
	onTop := host >= 0 && !slices.ContainsFunc(m.nodes, func(other node) bool { return other.outranks(m.nodes[host]) })
	if !onTop || f["node"] != n.ID || f["members"] != strconv.Itoa(len(m.nodes)) || f["settled"] != "1" {
		return fmt.Errorf("not at rest in a mesh of these nodes: %v", f)
	}
	switch size, err := c.do("DBSIZE"); {
	case err != nil:
		return err
	case size.failed:
		return errors.New(size.text)
	case size.text != "0":
		return errUsed
	}
	return nil
}
