package server

import (
	"fmt"
	"strings"
	"testing"

	"atoll/internal/api/lua"
)

func TestALoadedScriptIsNeverDropped(t *testing.T) {
	c, first := start(t, Config{Memory: 64 << 20}).dial(), lua.NameOf([]byte("return(0)"))
	c.script("SCRIPT LOAD return(0)", first)
	loaded := 0
	for ; loaded < 1000; loaded++ {
		if c.send(fmt.Sprintf("SCRIPT LOAD return(%d)--%s", loaded, strings.Repeat("x", 10_000))); strings.HasPrefix(c.reply(), "-ERR too many scripts") {
			break
		}
	}
	if loaded < 400 || loaded > 420 {
		t.Errorf("%d scripts of 10 kB were loaded in room for 4 MiB", loaded)
	}
	c.script("SCRIPT EXISTS "+first, "[:1]", "SCRIPT LOAD return(0)", first, "SCRIPT FLUSH", "+OK", "SCRIPT EXISTS "+first, "[:0]", "SCRIPT LOAD return(0)", first)
}
