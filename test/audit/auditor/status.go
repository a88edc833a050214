package auditor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

const pollEvery = 250 * time.Millisecond

// A status is what a node said of itself at some time between Start and End.
type status struct {
	Start, End    time.Duration
	Host, Standby string
	Keeper, Ready bool
	Merging       bool
}

var errInfo = errors.New("INFO was refused")

// info gives the atoll section of INFO, without the names' prefix.
func (c *conn) info() (map[string]string, error) {
	r, err := c.do("INFO", "atoll")
	if r.failed {
		err = fmt.Errorf("%w: %s", errInfo, r.text)
	}
	fields := map[string]string{}
	for line := range strings.Lines(r.text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[strings.TrimPrefix(name, "atoll_")] = value
	}
	return fields, err
}

func (m *mesh) poll(ctx context.Context, n int) (all []status) {
	c := &client{mesh: m, node: n}
	defer c.close()
	for tick := time.Tick(pollEvery); ctx.Err() == nil; <-tick {
		if !c.connect() {
			continue
		}
		start := m.now()
		if f, err := c.conn.info(); err == nil {
			keeper := f["role"] == "keeper" && f["fingerprint"] != "" // one that serves through another need not hold what it shows
			all = append(all, status{start, m.now(), f["host"], f["standby"], keeper, f["ready"] == "1", f["merging"] == "1"})
		} else {
			c.close()
		}
	}
	return all
}

// always says whether node n gave a status between two times, and only such as holds is true of.
func (r *record) always(n int, from, to time.Duration, holds func(status) bool) (seen bool) {
	for _, s := range r.Statuses[n] {
		if s.End >= from && s.Start <= to {
			if !holds(s) {
				return false
			}
			seen = true
		}
	}
	return seen
}

func isKeeper(s status) bool { return s.Keeper }
func isReady(s status) bool  { return s.Ready }
