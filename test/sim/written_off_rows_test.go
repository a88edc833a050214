package sim

import (
	"strings"
	"testing"
	"time"
)

// Site a gets the head of each key, and none of what site b did to its rows. It then writes b off, and yet b's records come.
func TestAMemberThatWasWrittenOffIsNotErasedUnseen(t *testing.T) {
	cases := []struct{ key, afterWriteOff, want string }{
		{"emptied", "SREM old", "far"},
		{"deleted", "DEL", "far"},
		{"replaced", "SET text", "text | far"},
		{"emptied, and replaced", "SREM old; SET text", "text | far"},
		{"emptied, and added to", "SREM old; SADD near", "far near"},
		{"emptied, and retyped", "SREM old; HSET f 1", "f=1 | far"},
		{"emptied twice", "SREM old; SADD near; SREM near", "far"},
		{"expired", "EXPIRE 1", "missing"}, // as if the merge had ended first
	}
	for name, bring := range map[string]func(b bench){
		"link": func(b bench) { b.Do("{do: heal}"); b.awaitMerge() },
		"file": func(b bench) { b.bringIn("a-1", b.fileOf("b-1")); b.Run(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
				b.Run(5 * time.Second)
				for _, c := range cases {
					b.command("a-1", c.key, "SADD old")
				}
				b.inMidMerge(func() {
					for _, c := range cases {
						b.command("b-1", c.key, "SADD far")
					}
				})
				for _, c := range cases {
					b.command("a-1", c.key, "SADD old")
				}
				b.cutMergeShort()
				b.Run(5 * time.Second)
				b.mustForget("a-1", true, "b-0", "b-1")
				b.Run(5 * time.Second)
				for _, c := range cases {
					b.command("a-2", c.key, c.afterWriteOff)
				}
				b.Run(3 * time.Second)
				bring(b)
				for _, c := range cases {
					if got := b.contents(b.Machine("a-1"), c.key); got != c.want {
						b.t.Errorf("it has %q for %q, not %q", got, c.key, c.want)
					}
				}
			})
		})
	}
}

// Site a gets the head of a stream, and no row at all. So its host takes that stream for emptied.
func TestAStreamThatWasWrittenOffComesBackWithItsSite(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.inMidMerge(func() { b.runs("b-1", "XADD log * n far") })
		b.runs("a-1", "EXPIRE log 900")
		b.cutMergeShort()
		b.mustForget("a-1", true, "b-0", "b-1")
		b.Run(8 * time.Second)
		b.runs("a-1", "PERSIST log")
		b.Do("{do: heal}")
		b.awaitMerge()
		for _, m := range b.machines {
			if got := b.contents(m, "log"); !strings.Contains(got, "far") {
				b.t.Errorf("%s has %q", m.ID, got)
			}
		}
	})
}
