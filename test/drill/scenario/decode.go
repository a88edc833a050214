package scenario

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Error is a mistake in a scenario or an event.
type Error struct {
	Line    int
	Problem string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Problem) }

// value is a piece of YAML being read. After the first mistake, which is kept
// in *err, reads give harmless values, so callers check only at the end.
type value struct {
	node *yaml.Node
	name string // for messages
	err  *error
}

func (v value) failf(format string, args ...any) {
	if *v.err == nil {
		*v.err = &Error{Line: max(v.node.Line, 1), Problem: fmt.Sprintf(format, args...)}
	}
}

// expect reports that v is not what it must be, unless ok.
func (v value) expect(ok bool, what string) {
	switch {
	case ok:
	case v.node.Kind == yaml.ScalarNode:
		v.failf("%s must be %s, not %q", v.name, what, v.node.Value)
	default:
		v.failf("%s must be %s", v.name, what)
	}
}

func (v value) child(node *yaml.Node, name string) value {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return value{node, name, v.err}
}

func (v value) text() string {
	v.expect(v.node.Kind == yaml.ScalarNode && v.node.Value != "", "text")
	return v.node.Value
}

// Names become folders, flags and key prefixes.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,47}$`)

func (v value) identifier() string {
	v.expect(namePattern.MatchString(v.node.Value), "up to 48 letters, digits and - _ . that start with a letter or digit")
	return v.node.Value
}

func (v value) oneOf(choices ...string) string {
	v.expect(slices.Contains(choices, v.node.Value), "one of "+strings.Join(choices, ", "))
	return v.node.Value
}

func (v value) boolean() bool {
	text := strings.ToLower(v.node.Value)
	v.expect(text == "true" || text == "false", "one of true, false")
	return text == "true"
}

func (v value) integer(least, most int) int {
	n, err := strconv.Atoi(v.node.Value)
	ok := err == nil && n >= least && n <= most
	v.expect(ok, fmt.Sprintf("a whole number from %d to %d", least, most))
	if !ok {
		return least
	}
	return n
}

func (v value) number(least, most float64) float64 {
	x, err := strconv.ParseFloat(v.node.Value, 64)
	v.expect(err == nil && !math.IsNaN(x) && x >= least && x <= most,
		"a number from "+formatNumber(least)+" to "+formatNumber(most))
	return x
}

func (v value) duration(least, most time.Duration) time.Duration {
	d, err := time.ParseDuration(v.node.Value)
	v.expect(err == nil, "a duration with its unit, such as 200ms or 30s")
	v.expect(d >= least && d <= most, fmt.Sprintf("from %s to %s", formatDuration(least), formatDuration(most)))
	return d
}

func (v value) list(least, most int) []value {
	items := v.node.Content
	v.expect(v.node.Kind == yaml.SequenceNode, "a list")
	v.expect(least != most || len(items) == least, fmt.Sprintf("a list of %d", least))
	v.expect(len(items) >= least && len(items) <= most, fmt.Sprintf("a list of %d to %d", least, most))
	if *v.err != nil {
		return nil
	}
	values := make([]value, len(items))
	for i, item := range items {
		values[i] = v.child(item, "an item of "+v.name)
	}
	return values
}

// object is a YAML mapping.
type object struct{ value }

func (v value) object(name string) object {
	v.name = name
	v.expect(v.node.Kind == yaml.MappingNode, "a set of fields, such as {name: value}")
	if v.node.Kind != yaml.MappingNode {
		v.node = &yaml.Node{}
	}
	return object{v}
}

// only refuses fields that are repeated or not listed.
func (o object) only(fields ...string) object {
	seen := map[string]bool{}
	for pair := range slices.Chunk(o.node.Content, 2) {
		key := o.child(pair[0], "")
		name := key.node.Value
		if !slices.Contains(fields, name) {
			key.failf("unknown field %q in %s, which takes %s", name, o.name, strings.Join(fields, ", "))
		}
		if seen[name] {
			key.failf("%s is given twice", name)
		}
		seen[name] = true
	}
	return o
}

func (o object) optional(field string) (value, bool) {
	for pair := range slices.Chunk(o.node.Content, 2) {
		if pair[0].Value == field {
			return o.child(pair[1], field), true
		}
	}
	return o.child(&yaml.Node{}, field), false
}

func (o object) required(field string) value {
	v, ok := o.optional(field)
	if !ok {
		o.failf("%s needs %s", o.name, field)
	}
	return v
}

// maybe reads a field, or gives nil if it is absent.
func maybe[T any](o object, field string, read func(value) T) *T {
	if v, ok := o.optional(field); ok {
		return new(read(v))
	}
	return nil
}

// fieldOr reads a field, or gives otherwise if it is absent.
func fieldOr[T any](o object, field string, otherwise T, read func(value) T) T {
	if p := maybe(o, field, read); p != nil {
		return *p
	}
	return otherwise
}

// decode parses YAML and hands its one document to read.
func decode(data []byte, read func(value)) error {
	var document yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	err := decoder.Decode(&document)
	for err == nil {
		var more yaml.Node
		if err = decoder.Decode(&more); err == nil && more.Content[0].Tag != "!!null" {
			return &Error{Line: more.Line, Problem: "take out this ---, since nothing after it would be read"}
		}
	}
	if err != io.EOF {
		return fmt.Errorf("not valid YAML: %s", strings.TrimPrefix(err.Error(), "yaml: "))
	}
	if len(document.Content) == 0 {
		return &Error{Line: 1, Problem: "there is nothing to read"}
	}
	var mistake error
	read(value{node: document.Content[0], err: &mistake})
	return mistake
}
