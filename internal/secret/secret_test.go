package secret

import (
	"bytes"
	"testing"
)

// Folders and tokens that exist carry these names.
func TestNamesOfAFirstSecretNeverChange(t *testing.T) {
	if m := MeshOf([]byte("the secret of a test mesh")); m.ID() != "10ca35ccfc2c43da" || m.Token() != 0xb3773478 {
		t.Fatalf("got %s and %#x", m.ID(), m.Token())
	}
}

func TestLaterSecretsKeepTheMesh(t *testing.T) {
	mesh := MeshOf(First())
	second := mesh.Next()
	third := MeshOf(second).Next()
	if MeshOf(third) != mesh || bytes.Equal(second, third) {
		t.Fatalf("%s, then %s", second, third)
	}
	if MeshOf(First()) == mesh {
		t.Fatal("two new meshes have one name")
	}
	if guessable := second[:len(second)-len(First())+MinBytes-1]; MeshOf(guessable) == mesh {
		t.Fatalf("%s passes for a secret of the mesh", guessable)
	}
}
