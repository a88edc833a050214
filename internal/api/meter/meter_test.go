package meter

import (
	"testing"
	"time"
)

func TestRatesAndWaitsOfASpan(t *testing.T) {
	var m Meter
	start := time.Unix(1000, 0)
	h, tally := NewHistory(&m, start), Tally{Meter: &m}
	for range 97 {
		tally.Count(Write, 10*ms)
	}
	for _, reply := range []string{"TRYAGAIN no host", "UNCERTAIN 1-2", "ERR syntax error"} {
		tally.Fail(reply)
		tally.Count(Write, 2*time.Second)
	}
	tally.Count(Read, time.Minute)
	tally.Flush()
	if c := m.Counts(Write); c.Outcomes != [Outcomes]uint64{98, 1, 1} || c.Waited != 6.97 {
		t.Errorf("%+v", c)
	}

	h.sample(start.Add(2 * time.Second))
	w, r := h.Samples()[0].Writes, h.Samples()[0].Reads
	if w.PerS != 50 || w.FailedPerS != 1 || *w.WaitP50MS <= 7.5 || *w.WaitP50MS > 10 || *w.WaitP99MS != 2000 || *r.WaitP50MS != 2500 {
		t.Errorf("%+v, p50 %v, p99 %v", w, *w.WaitP50MS, *w.WaitP99MS)
	}
	if recent := h.Recent(start.Add(4 * time.Second)); recent.Writes.PerS != 25 {
		t.Errorf("%+v", recent)
	}
	for i := range keptSamples {
		h.sample(start.Add(time.Duration(i+2) * sampleEvery))
	}
	if s := h.Samples(); len(s) != keptSamples || s[0].Writes.WaitP99MS != nil || h.Recent(start.Add(time.Hour)).Writes.PerS != 0 {
		t.Errorf("%d samples, from %+v", len(s), s[0])
	}
}

func BenchmarkCountOneReadAndFlush(b *testing.B) {
	tally := Tally{Meter: new(Meter)}
	for b.Loop() {
		tally.Count(Read, 0)
		tally.Flush()
	}
}
