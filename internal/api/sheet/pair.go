package sheet

import "unicode/utf8"

// JSON cannot hold bytes that are not UTF-8, so keys and values each have a second
// field for those. Exports, the command line and the HTTP API all embed these.
type (
	// A JSONKey has one of its two fields.
	JSONKey struct {
		Key       *string `json:"key,omitempty"`
		KeyBase64 []byte  `json:"key_base64,omitempty"`
	}
	// A JSONValue with neither field stands for no value.
	JSONValue struct {
		Value       *string `json:"value,omitempty"`
		ValueBase64 []byte  `json:"value_base64,omitempty"`
	}
	// A Pair is a key and its value.
	Pair struct {
		JSONKey
		JSONValue
	}
)

// Text is the key, from either field.
func (k JSONKey) Text() string {
	if k.Key != nil {
		return *k.Key
	}
	return string(k.KeyBase64)
}

// Exists reports whether v has either field.
func (v JSONValue) Exists() bool { return v.Value != nil || v.ValueBase64 != nil }

// PairOf leaves the value out unless it exists.
func PairOf(key, value string, exists bool) (p Pair) {
	p.Key, p.KeyBase64 = textOrBytes(key)
	p.JSONValue = ValueOf(value, exists)
	return p
}

// ValueOf is PairOf without the key.
func ValueOf(value string, exists bool) (v JSONValue) {
	if exists {
		v.Value, v.ValueBase64 = textOrBytes(value)
	}
	return v
}

func textOrBytes(s string) (*string, []byte) {
	if utf8.ValidString(s) {
		return &s, nil
	}
	return nil, []byte(s)
}
