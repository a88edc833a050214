package link

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestNodesLinkIfTheyShareASecret(t *testing.T) {
	// A mesh in the middle of two changes of secret. Neighbours in this list share one.
	stages := [][2]string{{"first", ""}, {"second", "first"}, {"second", ""}, {"third", "second"}}
	for i, mine := range stages {
		for j, theirs := range stages {
			t.Run(fmt.Sprint(mine, theirs), func(t *testing.T) {
				w := newWorld(t, 1, cleanLAN())
				a, b := w.add("a"), w.add("b")
				for n, secrets := range map[*node][2]string{a: mine, b: theirs} {
					cfg := n.cfg
					cfg.Secret, cfg.OldSecret, cfg.Rand = []byte(secrets[0]), []byte(secrets[1]), rand.NewChaCha8([32]byte{n.id[0]})
					n.Endpoint = New(cfg)
				}
				a.dial(b)
				w.run(time.Second)
				if min(i, j) == 0 && max(i, j) > 1 {
					expectRefusal(t, a, b, ErrSecret)
					expectEvents(t, 0, 0, a, b)
				} else if !linked(a, b) || len(a.refusals) > 0 {
					t.Fatalf("linked: %v, refusals: %v", linked(a, b), a.refusals)
				}
			})
		}
	}
}
