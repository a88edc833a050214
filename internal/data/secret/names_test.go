package secret

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/wire"
)

var chosen = []byte("a phrase that someone chose")

func TestAGivenSecretHasNoPartInItsMeshsName(t *testing.T) {
	now := time.Unix(1, 0)
	drawn := Drawn(chosen, now)
	for _, met := range []bool{false, true} {
		if names := drawn.InUse(chosen, met); len(names) != 1 || names.Knows(MeshOf(chosen).Token()) || slices.Equal(names, Drawn(chosen, now)) {
			t.Errorf("met: %v. The founder uses %v", met, names)
		}
	}
	if names := Names(nil).InUse(chosen, false); len(names) > 0 {
		t.Errorf("a node that has not met its mesh uses %v", names)
	}
	if got := ReadNames(wire.NewReader(drawn.Append(nil))); !slices.Equal(got, drawn) {
		t.Errorf("%v came back as %v", drawn, got)
	}
}

func TestTheOldestNameStays(t *testing.T) {
	first, second, next := Drawn(chosen, time.Unix(1, 0)), Drawn(chosen, time.Unix(2, 0)), MeshOf(chosen).Next()
	for name, c := range map[string]struct {
		got  Names
		want Mesh
	}{
		"a mesh of 0.4.0":       {Names(nil).InUse(chosen, true), MeshOf(chosen)},
		"that, with a new site": {second.Join(Implied(chosen)).InUse(next, true), MeshOf(chosen)},
		"two foundings":         {second.Join(first).InUse(chosen, true), first[0].Mesh},
		"a changed secret":      {first.InUse(next, true), first[0].Mesh},
		"a made secret":         {Drawn(next, time.Unix(1, 0)).InUse(next, false), MeshOf(next)},
	} {
		if len(c.got) == 0 || c.got[0].Mesh != c.want {
			t.Errorf("%s: got %v, want %v first", name, c.got, c.want)
		}
	}
}

// An expected failure: see journal/bugs/token-tests-a-given-secret.md.
func TestOpenATokenOfAnEarlierReleasesMeshLetsAGivenSecretBeTested(t *testing.T) {
	if Names(nil).InUse(chosen, true)[0].Mesh.Token() != MeshOf(chosen).Token() {
		t.Fatal("such a token no longer tells guesses apart, so this is no open bug")
	}
	t.Skip("open: a token tells the right guess from a wrong one")
}
