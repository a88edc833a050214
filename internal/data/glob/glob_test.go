package glob

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestMatch(t *testing.T) {
	for _, c := range []struct{ pattern, yes, no string }{
		{"h?llo", "hello h/llo", "hllo heello"},
		{"h*llo", "hllo he/e/llo", "hell ahllo"},
		{"h[ae]llo", "hello hallo", "hillo"},
		{"h[^e]llo", "hallo", "hello hllo"},
		{"h[b-a]llo", "hallo hbllo", "hcllo"},
		{`a\*[\]]`, "a*]", `ab] a*\`},
		{`a\`, `a\`, "a"},
		{"a[bc", "ab ac", "a[bc a"},
		{"*a*b", "ab xaxaxb abab", "aba"},
		{"??", "é", "e"},
	} {
		for _, text := range strings.Fields(c.yes + " " + c.no) {
			if got, want := Match(c.pattern, []byte(text)), slices.Contains(strings.Fields(c.yes), text); got != want {
				t.Errorf("Match(%q, %q) is %v", c.pattern, text, got)
			}
		}
	}
}

var (
	patterns = rapid.StringOfN(rapid.RuneFrom([]rune(`aabb**?[]^-\`)), 0, 6, -1)
	texts    = rapid.StringOfN(rapid.RuneFrom([]rune(`aaabbb*\[`)), 0, 4, -1)
)

func matchesAny(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return Match(pattern, []byte(text)) })
}

func TestAfterAndQuote(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pattern, prefix := patterns.Draw(t, "pattern"), texts.Draw(t, "prefix")
		for _, text := range rapid.SliceOfN(texts, 20, 20).Draw(t, "texts") {
			if got := matchesAny(After(pattern, prefix), text); got != Match(pattern, []byte(prefix+text)) {
				t.Fatalf("%q after the prefix: %v for %q", After(pattern, prefix), got, text)
			}
			if got := Match(Quote(prefix), []byte(text)); got != (text == prefix) {
				t.Fatalf("the quoted prefix: %v for %q", got, text)
			}
		}
	})
}

func TestASetMatchesWhatItsPatternsDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		list := rapid.SliceOfN(patterns, 0, 8).Draw(t, "patterns")
		set, size := NewSet(list...), rapid.IntRange(1, 20).Draw(t, "size")
		wide := set.Widen(size, 6)
		if total := len(strings.Join(wide.Patterns(), "")); total > 2*size || wide.Cost() > 6 {
			t.Fatalf("widened to %q", wide.Patterns())
		}
		for _, text := range rapid.SliceOfN(texts, 40, 40).Draw(t, "texts") {
			key, want := []byte(text), matchesAny(list, text)
			if set.Match(key) != want || matchesAny(set.Patterns(), text) != want || set.Widen(100, 100).Match(key) != want {
				t.Fatalf("%q: want %v", text, want)
			}
			if want && (!wide.Match(key) || !strings.HasPrefix(text, set.Prefix())) {
				t.Fatalf("%q is outside %q or prefix %q", text, wide.Patterns(), set.Prefix())
			}
		}
	})
}
