package web

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"atoll/internal/api/meter"
	"atoll/internal/data/status"
)

const maxScrapes = 4

func (p *port) metrics(w http.ResponseWriter, r *http.Request) error {
	p.scrape().ServeHTTP(w, r)
	return nil
}

func (p *port) newScraper() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{p}, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// A compressor would keep a megabyte, to save a few kilobytes.
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: maxScrapes})
}

// A collector works out the metrics when they are scraped. No series is per
// peer of the mesh, so their number grows with the sites and not with the nodes.
type collector struct{ *port }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	m := series(out)
	m.commands("read", c.Meter.Counts(meter.Read))
	m.commands("write", c.Meter.Counts(meter.Write))
	m.counter("writes_left_out_total", "Writes that have not run, whole or in part, because their clients had closed.", c.Meter.LeftOut.Load())
	m.gauge("ready", "1 if the node serves reads.", bit(c.Node.Unready() == ""))
	s, err := c.Node.Describe(context.Background())
	if err == nil && s.WritesAreSlow() { // only then is it worth a survey to learn why
		s, err = c.Node.Report(context.Background())
	}
	m.gauge("responsive", "1 if the node's mesh side answered this scrape.", bit(err == nil))
	if err == nil {
		m.island(s)
		m.links(s)
		m.data(s)
		m.delays(s)
	}
}

type series chan<- prometheus.Metric

// describe takes labels as names and values in turn.
func describe(name, help string, labels []string) *prometheus.Desc {
	fixed := prometheus.Labels{}
	for pair := range slices.Chunk(labels, 2) {
		fixed[pair[0]] = strings.ToValidUTF8(pair[1], "?")
	}
	return prometheus.NewDesc("atoll_"+name, help, nil, fixed)
}

func (m series) gauge(name, help string, value float64, labels ...string) {
	m <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value)
}

func (m series) counter(name, help string, value uint64, labels ...string) {
	m <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

func (m series) commands(kind string, c meter.Counts) {
	for outcome, name := range [meter.Outcomes]string{"answered", "refused", "uncertain"} {
		m.counter("commands_total", "Reads and writes of this node's apps.", c.Outcomes[outcome], "kind", kind, "outcome", name)
	}
	var count uint64
	buckets := map[float64]uint64{}
	for i, n := range c.Buckets {
		if count += n; i < len(meter.Bounds) {
			buckets[meter.Bounds[i].Seconds()] = count
		}
	}
	m <- prometheus.MustNewConstHistogram(
		describe("command_wait_seconds", "From a command's arrival to its answer.", []string{"kind", kind}), count, c.Waited, buckets)
}

func (m series) island(s *status.Status) {
	m.gauge("info", "The node's names.", 1, "node", s.Node, "site", s.Site, "version", s.Version)
	m.gauge("is_keeper", "1 if the node serves from a whole copy, or will once a thin link has brought that up to date.", bit(s.Role == "keeper"))
	m.gauge("is_host", "1 if the node is its island's host.", bit(s.Host == s.Node))
	m.gauge("unshared_writes", "Saved writes that only this node has.", float64(s.UnsharedWrites))
	m.gauge("is_standby", "1 if the node is its island's standby.", bit(s.Standby == s.Node))
	m.gauge("has_host", "1 if the node follows a confirmed host.", bit(s.Host != ""))
	m.gauge("members", "Nodes in this island.", float64(s.Members))
	m.gauge("known_nodes", "Nodes ever met, and not forgotten.", float64(len(s.Nodes)))
	m.gauge("feature_level", "The mesh's feature level.", float64(s.Level.Mesh))
	m.counter("host_changes_total", "Changes of host that the node has followed.", s.Totals.HostChanges)
	m.counter("host_reads_total", "Keys read for other nodes while this one was host.", s.Totals.HostReads)
	for _, site := range s.Sites {
		m.gauge("site_unreachable_nodes", "Nodes of a site that are outside this island.", float64(site.Nodes-site.Reachable), "peer_site", site.Name)
	}
	for _, code := range status.Codes() {
		raised := slices.ContainsFunc(s.Warnings, func(w status.Warning) bool { return w.Code == code })
		m.gauge("warning", "1 while the node's status has this warning.", bit(raised), "code", code)
	}
}

func (m series) links(s *status.Status) {
	m.gauge("links", "The node's live links.", float64(len(s.Neighbours)))
	for _, l := range s.Neighbours {
		if l.ToSite != s.Site {
			m.gauge("link_rtt_seconds", "The round trip of a link to another site.", l.RTTMS/1000, "peer", l.To, "peer_site", l.ToSite)
			m.gauge("link_loss_ratio", "The share of its packets lost lately.", *l.Loss, "peer", l.To, "peer_site", l.ToSite)
		}
	}
}

func (m series) delays(s *status.Status) {
	sums := map[string]float64{}
	for _, d := range s.WriteTime {
		sums[d.Kind] += d.MS
	}
	for _, kind := range status.DelayKinds {
		m.gauge("write_part_seconds", "Where the time of a write through this node goes.", sums[kind]/1000, "part", kind)
	}
	if i := slices.IndexFunc(s.Nodes, func(n status.Node) bool { return n.ID == s.Node }); i >= 0 {
		m.gauge("sync_seconds", "How long the node's disk takes for a sync.", s.Nodes[i].SyncMS/1000)
		m.gauge("is_slow", "1 if the node has given up its duties to faster neighbours.", bit(s.Nodes[i].Slow))
	}
}

func (m series) data(s *status.Status) {
	var own status.Merge
	if i := slices.IndexFunc(s.Merges, func(m status.Merge) bool { return m.Node == s.Node }); i >= 0 {
		own = s.Merges[i]
	}
	m.gauge("merge_pending_records", "Writes in the backlog that the node is taking in.", float64(own.Records))
	if s.Store != nil {
		m.gauge("keys", "Keys with a value, on a keeper.", float64(s.Store.Keys))
		m.gauge("tombstones", "Deleted keys, on a keeper.", float64(s.Store.Tombstones))
		m.gauge("store_bytes", "Memory that a keeper's copy takes.", float64(s.Store.Bytes))
	}
}

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
