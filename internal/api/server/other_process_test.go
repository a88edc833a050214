package server

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestAnotherProcessMustHoldAnIssuedToken(t *testing.T) {
	issuer, other := start(t, Config{}).dial(), start(t, Config{})
	issuer.send("SET a 1", "ATOLL.SESSION")
	issuer.expect("+OK")
	token := issuer.reply()
	roamer := other.dial()
	roamer.script("ATOLL.SESSION "+token, token, "GET a", "-STALE this session...", "SET a 2", "-TRYAGAIN this session...")
	other.apply(record.Op{Kind: record.Set, Key: []byte("a"), Value: []byte("1")}, frontier.Dot{Origin: 1, Seq: 1}, record.State{})
	roamer.script("GET a", "1")
}
