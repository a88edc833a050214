package main

import (
	"bufio"
	"io"
	"math"
	"net"
	"strings"
	"testing"
	"time"
)

func TestDrawsAreUneven(t *testing.T) {
	k := newKeys(10_000)
	var first, tenth float64
	for _, key := range k.draws {
		switch uint64(key) {
		case 0:
			first++
		case 9 * scatter % 10_000:
			tenth++
		}
	}
	if ratio, want := first/tenth, math.Pow(10, zipf); math.Abs(ratio/want-1) > 0.1 {
		t.Errorf("the first key is drawn %.1f times as often as the tenth, want %.1f", ratio, want)
	}
}

func TestWrongAnswersFail(t *testing.T) {
	bulk := func(key uint32) string { return valueHead + string(appendValue(nil, key, 5)) + "\r\n" }
	for _, c := range []struct {
		send   func(client, []uint32) error
		answer string
		right  bool
	}{
		{client.read, bulk(7), true},
		{client.read, bulk(8), false},
		{client.read, "$-1\r\n", false},
		{client.write, "+OK\r\n" + bothSaved, true},
		{client.write, "+OK\r\n*2\r\n:1\r\n:0\r\n", false},
		{client.write, "-TRYAGAIN\r\n", false},
	} {
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		err := c.send(&respClient{conn: near, in: bufio.NewReader(strings.NewReader(c.answer)), wait: waitInRound}, []uint32{7})
		if near.Close(); (err == nil) != c.right {
			t.Errorf("%q gave %v", c.answer, err)
		}
	}
}

func small(t *testing.T, systems string) *options {
	return &options{systems: systems, dir: t.TempDir(), keys: 1000, ioThreads: 1, writers: 4, readers: 4, length: 500 * time.Millisecond}
}

func TestMeasuresAtoll(t *testing.T) {
	var out strings.Builder
	if err := run(t.Context(), small(t, "atoll"), &out, t.Output()); err != nil {
		t.Fatal(err)
	}
	if table := out.String(); strings.Count(table, "\n") != 10 || !strings.Contains(table, "atoll/third") {
		t.Errorf("the table is:\n%s", table)
	}
}

func TestEveryFeatureGetsRightAnswersFromAtoll(t *testing.T) {
	var out strings.Builder
	o := small(t, "atoll")
	o.features, o.members, o.repeats, o.length = true, 200, 1, time.Nanosecond
	if err := run(t.Context(), o, &out, t.Output()); err != nil {
		t.Fatal(err)
	}
	if table := out.String(); strings.Count(table, "\n") != 1+len(features(o.members)) || !strings.Contains(table, "atoll/cache") {
		t.Errorf("the table is:\n%s", table)
	}
}

func TestAFeaturesWrongAnswersFail(t *testing.T) {
	for answer, want := range map[string]string{
		"*2\r\n$1\r\na\r\n:7\r\n:3\r\n": "right", "*2\r\n$1\r\nb\r\n:7\r\n:3\r\n": "wrong", "*2\r\n$1\r\na\r\n:7\r\n:9\r\n": "wrong",
		"$-1\r\n:3\r\n": "wrong", "-ERR no\r\n:3\r\n": "wrong", "-TRYAGAIN later\r\n:3\r\n": "refused",
	} {
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		c, got := &caller{conn: near, in: bufio.NewReader(strings.NewReader(answer))}, "right"
		c.want("a 7", "ONE")
		if c.check(between(1, 5), "TWO"); !c.flush() {
			got = map[bool]string{true: "refused", false: "wrong"}[c.err == nil]
		}
		if near.Close(); got != want {
			t.Errorf("%q counts as %s: %v", answer, got, c.err)
		}
	}
}

func TestSaysHowToInstall(t *testing.T) {
	o := small(t, "etcd")
	o.etcd = o.dir + "/missing"
	if err := run(t.Context(), o, io.Discard, io.Discard); err == nil || !strings.Contains(err.Error(), installHelp) {
		t.Errorf("got %v", err)
	}
}
