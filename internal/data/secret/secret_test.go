package secret

import (
	"bytes"
	"crypto/rand"
	"strings"
	"testing"
)

const someName = "atoll-mesh-0123456789abcdef01234567-"

// Folders and tokens that exist carry these names.
func TestNamesOfAFirstSecretNeverChange(t *testing.T) {
	first := []byte("the secret of a test mesh")
	if Folders(first) != "10ca35ccfc2c43da" || MeshOf(first).Token() != 0xb3773478 {
		t.Fatalf("got %s and %#x", Folders(first), MeshOf(first).Token())
	}
}

func TestLaterSecretsKeepTheMesh(t *testing.T) {
	for _, first := range [][]byte{First(), []byte(rand.Text() + rand.Text()), []byte(someName + "typed after a name"), Next([]byte("a chosen phrase"))} {
		second := Next(first)
		third := Next(second)
		if MeshOf(third) != MeshOf(first) || Folders(third) != Folders(first) || bytes.Equal(second, third) || !Made(second) || !Made(third) {
			t.Errorf("%s, then %s and %s", first, second, third)
		}
	}
	if one, other := First(), First(); MeshOf(one) == MeshOf(other) {
		t.Fatal("two new meshes have one name")
	}
}

func TestAChosenSecretsSuccessorKeepsItsFoldersAndOwesItNoName(t *testing.T) {
	chosen := []byte("a phrase that someone chose")
	one, other := Next(chosen), Next(chosen)
	if Folders(one) != Folders(chosen) || MeshOf(one).ID() == MeshOf(other).ID() || MeshOf(one).Token() == MeshOf(other).Token() {
		t.Fatalf("%s and %s", one, other)
	}
}

func TestOnlyDrawnSecretsCountAsMade(t *testing.T) {
	for _, text := range []string{"", "correct horse battery staple", "9f27c04be1d8a6359f27c04be1d8a635", someName + "9f27c04be1d8a635",
		someName + strings.Repeat("A", 52), strings.Repeat("X", 52), string(First()[:80]), string(First()) + "!"} {
		if Made([]byte(text)) {
			t.Errorf("%q counts as made", text)
		}
	}
	for range 10_000 {
		if drawn := First(); !Made(drawn) {
			t.Fatalf("%s does not count as made", drawn)
		}
	}
}
