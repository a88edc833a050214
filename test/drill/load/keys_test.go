package load

import (
	"math"
	"math/rand/v2"
	"testing"

	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

func TestDrawsFollowSharesLocalityAndZipf(t *testing.T) {
	keys, _ := NewKeys([]scenario.Class{
		{Prefix: "a", Keys: 401, WriteShare: 0.75, Zipf: 1, Local: 0.6},
		{Prefix: "b", Keys: 400, WriteShare: 0.25, ReadShare: 1},
	}, 4)
	rng := rand.New(rand.NewPCG(1, 2))
	const draws = 400_000
	counts := make([]float64, keys.Len())
	for range draws {
		counts[keys.draw(rng, keys.writes, 1)]++
		if key := keys.draw(rng, keys.reads, 1); key < 401 {
			t.Fatalf("read %s, whose class has no share", keys.Name(key))
		}
	}
	share := func(from, to int) (sum float64) {
		for _, n := range counts[from:to] {
			sum += n / draws
		}
		return sum
	}
	for name, pair := range map[string][2]float64{
		"class":     {share(0, 401), 0.75},
		"own slice": {share(100, 200), 0.75 * (0.6 + 0.4/4)},
		"zipf":      {counts[100] / counts[103], 4},
		"uniform":   {share(401, 451), 0.25 / 8},
	} {
		if math.Abs(pair[0]/pair[1]-1) > 0.04 {
			t.Errorf("%s: %.4f, want %.4f", name, pair[0], pair[1])
		}
	}
}

func TestADelClassDeletesAndSetsInTurn(t *testing.T) {
	keys := testKeys(t, 1, scenario.OpDel)
	for i, want := range []check.Kind{check.Del, check.Set, check.Del} {
		if got := keys.nextWrite(5); got != want {
			t.Errorf("write %d is %v, want %v", i, got, want)
		}
	}
}

func TestCommandsAndRepliesAllocateNothing(t *testing.T) {
	keys, rng := testKeys(t, 2, allOps...), rand.New(rand.NewPCG(1, 2))
	buf := make([]byte, 0, 1024)
	if allocations := testing.AllocsPerRun(100, func() {
		key := keys.draw(rng, keys.writes, 0) % 1500
		appendNumber(keys.appendCommand(buf, 3, "INCRBY", key), 1234)
		r, _, err := parseReply(keys.appendValue(buf, key, 9))
		if err != nil || keys.parseValue(key, r) != 9 {
			t.Fatal(r, err)
		}
	}); allocations > 0 {
		t.Errorf("%v allocations an operation", allocations)
	}
}

func FuzzParseReply(f *testing.F) {
	for _, seed := range []string{"+OK\r\n", "-STALE x\r\n", ":12\r\n", "$2\r\nab\r\n", "$-1\r\n", "*2\r\n$1\r\na\r\n*1\r\n:1\r\n", "*99999999\r\n", "$-7\r\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r, rest, err := parseReply(data)
		if err != nil {
			return
		}
		r.field("a")
		for cut := range len(data) - len(rest) {
			if _, _, err := parseReply(data[:cut]); err != errIncomplete {
				t.Fatalf("the first %d bytes of %q gave %v", cut, data, err)
			}
		}
	})
}
