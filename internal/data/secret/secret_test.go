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
	if guessable := second[:bytes.LastIndexByte(second, '-')+MinBytes]; MeshOf(guessable) == mesh {
		t.Fatalf("%s passes for a secret of the mesh", guessable)
	}
}

func TestAMadeSecretCannotBeTestedAgainstItsMeshsName(t *testing.T) {
	made := First()
	guess := append(made[:bytes.LastIndexByte(made, '-')+1], "any other text at all"...)
	if MeshOf(guess) != MeshOf(made) || !later.Match(made) {
		t.Fatalf("the name depends on the secret part of %s", made)
	}
}

func TestWeakSecrets(t *testing.T) {
	name := "atoll-mesh-0123456789abcdef01234567-"
	for text, want := range map[string]bool{
		"aaaaaaaaaaaaaaaa": true, "1234567890123456": true, "abcdefghijklmnopqrstuvwxyz": true, name + "aaaaaaaaaaaaaaaa": true,
		"correct horse battery staple": true, "TheQuickBrownFoxJumpsOverTheLazyDog": true, "please-change-me-in-production": true, "P@ssw0rd-2024-atoll": true,
		"9f27c04be1d8a635": false, name + "9f27c04be1d8a635": false, string(First()): false,
	} {
		if Weak([]byte(text)) != want {
			t.Errorf("%s is weak: %v", text, !want)
		}
	}
}
