package web_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"atoll/test/drill/meshtest"
)

func TestMembersOverHTTP(t *testing.T) {
	m := calm(t)
	for _, node := range []string{meshtest.Keeper, meshtest.Cache} {
		c, prefix := callerOf(t, m, node), meshtest.Prefix(t)
		key := " /v1/keys/" + prefix
		c.expect(204, "", "PUT"+key+"h?type=hash&member=lead", "Ana")
		c.expect(200, `{"type":"hash","member":"beds","value":"3"}`, "POST"+key+"h?type=hash&member=beds", `{"increment": 3}`)
		c.expect(200, `"type":"hash","members":[{"type":"hash","member":"beds","value":"3"},{"type":"hash","member":"lead","value":"Ana"}]}`, "GET"+key+"h", "")
		c.expect(200, `"type":"hash"`, "GET"+key+"h?peek", "")
		c.expect(204, "", "PUT"+key+"s?type=set&member=%ff", "")
		c.expect(200, `{"type":"set","member_base64":"/w=="}`, "GET"+key+"s?type=set&member=%ff", "")
		c.expect(204, "", "PUT"+key+"z?type=zset&member=", "1.50")
		c.expect(200, `"value":"3.5"`, "POST"+key+"z?type=zset&member=", `{"increment": 2}`)
		c.expect(204, "", "DELETE"+key+"z?type=zset&member=", "")
		c.expect(404, "no such member", "DELETE"+key+"z?type=zset&member=", "")
		c.expect(404, "no such member", "GET"+key+"s?type=set&member=a", "")
		c.expect(200, fmt.Sprintf(`[{"key":"%sh","type":"hash"},{"key":"%[1]ss","type":"set"}]`, prefix), "GET /v1/keys?values&prefix="+prefix, "")
		c.expect(400, "no raw value", "GET"+key+"h?raw", "")
		c.expect(400, "together with", "PUT"+key+"h?member=lead", "Bo")
		c.expect(400, "no other parameter", "PUT"+key+"h?type=hash&member=lead&ttl=5", "Bo")
		c.expect(400, "wrong kind of value", "PUT"+key+"h?type=set&member=a", "")
		c.expect(400, "not a number", "PUT"+key+"z?type=zset&member=a", "NX")
	}
}

func TestAMembersLoserIsListedRestoredAndDismissed(t *testing.T) {
	m := meshtest.Start(t)
	base, camp := appAt(t, m, meshtest.Cache, ""), appAt(t, m, "camp-1", "")
	await := func(a app, command, want string) {
		t.Helper()
		meshtest.Await(t, command+" to give "+want, func() bool { return a.ask(command) == want })
	}
	base.expect("HSET gone a 1", "1", "HSET crew lead Cy", "1")
	await(camp, "HGET crew lead", "Cy")
	m.Split(t)
	await(base, "ATOLL.ONCE first HSET crew lead Ana", "0")
	await(camp, "ATOLL.ONCE second HSET crew lead Bo radio 7", "1")
	base.expect("DEL gone", "1")
	camp.expect("HSET gone b 2", "1")
	for _, side := range []app{base, camp} {
		side.expect("ATOLL.ONCE twice HINCRBY fuel litres 5", "5", "ATOLL.ONCE again ZINCRBY trips 0.5 ana", "0.5")
	}
	m.Fault(t, "{do: heal}")
	await(base, "HGETALL crew", "[lead Bo radio 7]")
	await(base, "HGETALL fuel", "[litres 5]")
	await(base, "ZRANGE trips 0 -1 WITHSCORES", "[ana 0.5]")
	base.expect("ATOLL.CONFLICTED 0", "[0 [crew gone]]", "DBSIZE", "3", "SCAN 0 TYPE hash", "[0 [crew fuel]]")

	c := callerOf(t, m, meshtest.Keeper)
	c.expect(200, `[{"type":"hash","member":"lead","value":"Ana","version":"`, "GET /v1/conflicts/crew", "")
	version := func(command string) string {
		return regexp.MustCompile(`version (\S+)`).FindStringSubmatch(base.ask(command))[1]
	}
	ana := version("ATOLL.CONFLICTS crew")
	base.expect("ATOLL.RESTOREIF crew 0 "+ana, "", "HGET crew lead", "Bo", "ATOLL.RESTORE crew "+ana, "1", "ATOLL.RESTORE crew "+ana, "0", "HGETALL crew", "[lead Ana radio 7]")
	base.expect("ATOLL.RESTOREIF crew "+version("ATOLL.GET crew")+" "+version("ATOLL.CONFLICTS crew"), "1", "HGET crew lead", "Bo", "ATOLL.CONFLICTS crew", "[]")
	lost := version("ATOLL.CONFLICTS gone")
	base.expect("SET gone text", "OK", "ATOLL.RESTORE gone "+lost, "WRONGTYPE", "ATOLL.DISMISS gone "+lost, "1", "ATOLL.CONFLICTED 0", "[0 []]")
}

func TestRightsOnCollections(t *testing.T) {
	m := meshtest.Start(t)
	appAt(t, m, meshtest.Cache, "").expect("SADD pay a", "1", "SADD tents a", "1", "ACL SETUSER ward on >ward123 ~beds* %R~tents %W~log +@hash +@set +@geo +@transaction +get", "OK")
	appAt(t, m, meshtest.Cache, "ward").expect("HSET beds a 1", "1", "HSET pay a 1", "NOPERM", "ZADD beds2 1 a", "NOPERM", "SADD tents b", "NOPERM", "SMEMBERS tents", "[a]",
		"SMEMBERS pay", "NOPERM", "SINTERCARD 2 tents pay", "NOPERM", "SUNIONSTORE beds2 tents pay", "NOPERM", "SUNIONSTORE tents beds2", "NOPERM", "SUNIONSTORE beds2 tents", "1",
		"SMOVE tents beds2 a", "NOPERM", "SADD log a", "1", "SPOP log", "NOPERM", "GEORADIUS beds3 0 0 1 km STORE pay", "NOPERM", "ATOLL.EXEC 2 SCARD pay", "NOPERM")
}

func TestLimitsOfCollections(t *testing.T) {
	for _, node := range []string{meshtest.Keeper, meshtest.Cache} {
		a, key := appAt(t, calm(t), node, ""), meshtest.Prefix(t)
		var names string
		for i := range 101_000 {
			if names += fmt.Sprint(" ", i); i%1000 == 999 {
				a.expect("SADD "+key+names, "1000")
				if i == 999 {
					a.expect("SADD "+(key + strings.Repeat("k", 1024))[:1024]+names, "1000")
				}
				names = ""
			}
		}
		script := []string{"SADD $ " + strings.Repeat("m", 4097), "ERR field or member too large", "SADD $ " + strings.Repeat("m", 4096), "1",
			"SMEMBERS $", "ERR reply too large", "SRANDMEMBER $ -9223372036854775807", "ERR reply too large", "SUNION $ $", "ERR reply too large",
			"RENAME $ $2", "ERR", "SUNIONSTORE $2 $", "ERR", "ATOLL.EXEC 3 SADD $ new 2 SMEMBERS $", "ERR", "SCARD $", "101001",
			"GET \xff\x00\xfe\xa7\x01m\x02", "ERR keys that start", "SET \xff\x00\xfe\xa7\x01m\x02 1", "ERR keys that start", "MSET \xff\x00\xfe\xa7\x01m\x02 1", "ERR keys that start",
			"SPOP $ 10001", "[", "SCARD $", "91001", "DEL $", "1", "SADD $ 7", "1", "SMEMBERS $", "[7]"}
		for i := range script {
			script[i] = strings.ReplaceAll(script[i], "$", key)
		}
		a.expect(script...)
	}
}

func TestTheDashboardShowsAFieldAndBringsItsLoserBack(t *testing.T) {
	t.Parallel()
	b, m, key := openTab(t), calm(t), meshtest.Prefix(t)
	appAt(t, m, meshtest.Keeper, "").expect("HSET "+key+" lead Ana <b> 7", "2", "ATOLL.LOAD "+key+" hash REPLACE 0 lead Bo", "1")
	b.do(chromedp.Navigate(callerOf(t, m, meshtest.Keeper).base+"/#keys"), chromedp.SendKeys("#prefix", key+"\n"))
	meshtest.Await(t, "the key alone", func() bool { return b.value(`document.querySelector("#found").textContent`) == key+"(a hash)" })
	b.value(`(document.querySelector("#found button").click(), "")`)
	b.shows("#current", "<b>\t7\nlead\tBo")
	b.shows(".loser pre", "Put in the hash\nlead\tAna")
	b.press("Restore")
	b.shows("#current", "lead\tAna")
}

func TestListsOverHTTP(t *testing.T) {
	m := calm(t)
	for _, node := range []string{meshtest.Keeper, meshtest.Cache} {
		c, key := callerOf(t, m, node), " /v1/keys/"+meshtest.Prefix(t)
		c.expect(404, "the list is empty", "POST"+key, `{"pop": "left"}`)
		c.expect(200, `{"length":2}`, "POST"+key, `{"rpush": ["a", ""]}`)
		c.expect(200, `{"length":3}`, "POST"+key, `{"lpush": ["b"]}`)
		c.expect(204, "", "PUT"+key+"?type=list&member=-2", "c")
		c.expect(200, `{"type":"list","member":"1","value":"c"}`, "GET"+key+"?type=list&member=1", "")
		c.expect(200, `"members":[{"type":"list","member":"0","value":"b"},{"type":"list","member":"1","value":"c"},{"type":"list","member":"2","value":""}]}`, "GET"+key, "")
		c.expect(200, `"value":""`, "POST"+key, `{"pop": "right"}`)
		c.expect(200, `{"length":103}`, "POST"+key, `{"rpush": [`+strings.Repeat(`"x",`, 100)+`"last"]}`)
		c.expect(200, `"cursor":"100"`, "GET"+key, "")
		c.expect(200, `"member":"102","value":"last"}]}`, "GET"+key+"?cursor=100", "")
		c.expect(400, "cursor", "GET"+key+"?cursor=-1", "")
		c.expect(400, "the body must be", "POST"+key, `{"pop": "up"}`)
		c.expect(400, "the body must be", "POST"+key, `{"pop": "left", "rpush": ["a"]}`)
		c.expect(400, "no lasting name", "DELETE"+key+"?type=list&member=0", "")
		c.expect(400, "out of range", "PUT"+key+"?type=list&member=103", "c")
	}
}

func TestNoValueIsMadeUpForABadItem(t *testing.T) {
	c, key := callerOf(t, calm(t), meshtest.Keeper), "POST /v1/keys/"+meshtest.Prefix(t)
	for _, body := range []string{`{"rpush": ["a", null]}`, `{"lpush": ["\ud83d"]}`, `{"append": {"f": null}}`, `{"append": {"\ud83d": "v"}}`, `{"stock": {"base": null}}`} {
		c.expect(400, "the body must be", key, body)
	}
	c.expect(200, `{"length":3}`, key, `{"pop": null, "rpush": ["", "\ud83d\ude00", "\ufffd"]}`)
}
