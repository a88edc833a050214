package web_test

import (
	"fmt"
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

func TestAScriptRunsOverHTTP(t *testing.T) {
	m := calm(t)
	for _, node := range []string{meshtest.Keeper, meshtest.Cache} {
		const post = "POST /v1/scripts"
		c, key := callerOf(t, m, node), meshtest.Prefix(t)
		body := func(script string) string {
			return fmt.Sprintf(`{"script": %q, "keys": [%q], "args": ["5"]}`, script, key)
		}
		add := body("return redis.call('INCRBY', KEYS[1], ARGV[1])")
		c.expect(200, `{"result":5}`, post, add, "Idempotency-Key", key)
		c.expect(200, `{"result":5}`, post, add, "Idempotency-Key", key)
		c.expect(200, `{"result":10}`, post, add)
		c.expect(200, `{"result":null}`, post, `{"script": "return nil"}`)
		c.expect(200, `{"result":[1,"é",[],null,{"base64":"/w=="},{"error":"NO beds"}]}`, post, body(`return {1, 'é', {}, false, '\255', {err='NO beds'}}`))

		// A script's own words must not pass for a refusal that is safe to repeat, or for a doubt.
		for _, code := range []string{"TRYAGAIN", "STALE", "UNCERTAIN", "NOAUTH", "WRONGPASS", "NOPERM", "NOSTOCK", "NOSHARE", "OTHER"} {
			c.expect(400, code+" later", post, body("redis.call('INCR', KEYS[1]) return {err='"+code+" later'}"))
		}
		c.expect(400, "ERR", post, body("redis.call('INCR', KEYS[1]) while true do end"))
		c.expect(400, "ERR", post, body("return ("))
		c.expect(400, "ERR", post, body("return redis.call('GET', 'undeclared')"))
		for _, bad := range []string{"", "return 1", "{}", `{"script": "return 1", "args": [1]}`, `{"script": "return 1", "key": "k"}`, "{\"script\": \"return '\xff'\"}"} {
			c.expect(400, "the body must be", post, bad)
		}
		c.expect(400, "If-Match", post, add, "If-Match", "*")
		c.expect(413, "limit", post, body(strings.Repeat(" ", 64<<10)))
		c.expect(200, `"value":"19"`, "GET /v1/keys/"+key, "")
	}
}
