// Package glob matches keys against Redis's patterns: * and ?, classes such as
// [abc], [^abc] and [a-c], and \ before a byte that is meant literally.
// Unlike path.Match, it works on bytes, gives / no meaning, and takes any pattern.
package glob

import (
	"math"
	"slices"
	"strings"
)

const special = `*?[\`

// Quote is the pattern that matches only text.
func Quote(text string) string {
	var pattern []byte
	for _, char := range []byte(text) {
		if strings.IndexByte(special, char) >= 0 {
			pattern = append(pattern, '\\')
		}
		pattern = append(pattern, char)
	}
	return string(pattern)
}

// Split returns the text that every match starts with, and the pattern for the rest.
func Split(pattern string) (prefix, rest string) {
	var text []byte
	for ; pattern != ""; pattern = pattern[1:] {
		if pattern[0] == '\\' && len(pattern) > 1 {
			pattern = pattern[1:]
		} else if pattern[0] != '\\' && strings.IndexByte(special, pattern[0]) >= 0 {
			break
		}
		text = append(text, pattern[0])
	}
	return string(text), pattern
}

// Match reports whether all of text matches pattern. At worst it takes a step
// for each pair of their bytes.
func Match(pattern string, text []byte) bool {
	matches, _ := MatchWithin(pattern, text, math.MaxInt)
	return matches
}

// MatchWithin is Match, and counts its steps. It gives up once they have passed most.
func MatchWithin(pattern string, text []byte, most int) (matches bool, steps int) {
	var starPattern string // what follows the last star; only that star need ever take more
	var starText []byte
	for starred := false; len(text) > 0 && steps <= most; {
		if pattern != "" && pattern[0] == '*' {
			if pattern, steps = pattern[1:], steps+1; pattern == "" {
				return true, steps
			}
			starred, starPattern, starText = true, pattern, text
			continue
		}
		rest, ok := step(pattern, text[0])
		if steps += max(len(pattern)-len(rest), 1); ok {
			pattern, text = rest, text[1:]
		} else if starred {
			starText = starText[1:]
			pattern, text = starPattern, starText
		} else {
			return false, steps
		}
	}
	return len(text) == 0 && strings.TrimLeft(pattern, "*") == "", steps
}

// step matches char against the start of a pattern that does not start with a star.
func step(pattern string, char byte) (rest string, ok bool) {
	switch {
	case pattern == "":
		return "", false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return stepClass(pattern[1:], char)
	case pattern[0] == '\\' && len(pattern) > 1:
		pattern = pattern[1:]
	}
	return pattern[1:], pattern[0] == char
}

// stepClass takes a class after its bracket. The pattern's end also ends it.
func stepClass(class string, char byte) (rest string, ok bool) {
	class, negated := strings.CutPrefix(class, "^")
	for class != "" && class[0] != ']' {
		low, high, size := class[0], class[0], 1
		if class[0] == '\\' && len(class) > 1 {
			low, high, size = class[1], class[1], 2
		} else if len(class) > 2 && class[1] == '-' {
			low, high, size = min(class[0], class[2]), max(class[0], class[2]), 3
		}
		ok, class = ok || low <= char && char <= high, class[size:]
	}
	return strings.TrimPrefix(class, "]"), ok != negated
}

// After lists the patterns such that prefix+text matches pattern just when text matches one of them.
func After(pattern, prefix string) []string {
	rests := []string{pattern}
	for _, char := range []byte(prefix) {
		var next []string
		for _, rest := range rests {
			past := strings.TrimLeft(rest, "*")
			if stars := len(rest) - len(past); stars > 0 {
				next = append(next, rest[stars-1:])
			}
			if past, ok := step(past, char); ok {
				next = append(next, past)
			}
		}
		slices.Sort(next)
		rests = slices.Compact(next)
	}
	return rests
}
