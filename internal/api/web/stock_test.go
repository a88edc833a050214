package web_test

import (
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

func TestAStocksCommands(t *testing.T) {
	m := calm(t)
	for _, node := range []string{meshtest.Keeper, meshtest.Cache} {
		a, key := appAt(t, m, node, ""), meshtest.Prefix(t)+node
		script := []string{
			"ATOLL.TAKE $ 1", "NOSTOCK", "ATOLL.PUT $ 1", "ERR no such stock", "ATOLL.SHARES $", "[]",
			"ATOLL.STOCK $ base 6 moon 1", "ERR site 'moon'", "EXISTS $", "0",
			"ATOLL.STOCK $ base -1", "ERR value", "ATOLL.STOCK $ base 1 camp", "ERR wrong number",
			"ATOLL.STOCK $ base 6 camp 4", "10", "ATOLL.TAKE $ 0", "ERR value", "ATOLL.PUT $ 9223372036854775807", "ERR value",
			"ATOLL.TAKE $ 11", "NOSTOCK", "ATOLL.TAKE $ 7", "3", "ATOLL.PUT $ 2", "5", "ATOLL.SHARES $", "[[base base-0 2] [camp camp-0 3]]",
			"ATOLL.ONCE $ ATOLL.TAKE $ 1", "4", "ATOLL.ONCE $ ATOLL.TAKE $ 1", "4",
			"SET $ 9", "WRONGTYPE", "DEL $", "WRONGTYPE a stock cannot be set, deleted", "DECR $", "WRONGTYPE", "EXPIRE $ 1", "WRONGTYPE", "APPEND $ 0", "WRONGTYPE",
			"INCRBYFLOAT $ 0.5", "WRONGTYPE", "GETDEL $", "WRONGTYPE", "ATOLL.REPLACE $ 9", "WRONGTYPE", "SETNX $ 9", "0",
			"MSET $2 1 $ 9", "WRONGTYPE", "RENAME $ $2", "WRONGTYPE", "EXISTS $2", "0",
			"COPY $ $2", "1", "ATOLL.TAKE $2 1", "WRONGTYPE Operation", "ATOLL.STOCK $2 base 1", "WRONGTYPE", "RENAME $2 $", "WRONGTYPE", "MGET $ $2", "[4 4]",
			"ATOLL.EXEC 3 ATOLL.PUT $ 2 3 ATOLL.TAKE $ 6 3 ATOLL.TAKE $ 1 2 DEL $", "[6 0 NOSTOCK too few are left WRONGTYPE",
			"ATOLL.RECLAIM $ camp-0", "ERR that node is in this island", "ATOLL.RECLAIM $ camp-1", "ERR that node holds no share", "GET $", "0",
		}
		for i := range script {
			script[i] = strings.ReplaceAll(script[i], "$", key)
		}
		a.expect(script...)

		c, post := callerOf(t, m, node), "POST /v1/keys/"+key
		c.expect(200, `{"total":3}`, post, `{"stock": {"base": 1, "camp": 2}}`)
		c.expect(200, `{"total":4}`, post, `{"put": 1}`)
		c.expect(409, "NOSTOCK", post, `{"take": 5}`)
		c.expect(400, "the body must be", post, `{"take": 1, "put": 1}`)
		c.expect(200, `{"total":0}`, post, `{"take": 4}`)
	}
}

func TestAStockThroughASplitAndTheLossOfAHolder(t *testing.T) {
	m := meshtest.Start(t)
	admin, camp := appAt(t, m, meshtest.Cache, ""), appAt(t, m, "camp-1", "")
	admin.expect("ATOLL.STOCK beds base 6 camp 4", "10", "ACL SETUSER ward on >ward123 ~beds %R~tents +@all -@admin", "OK")
	ward := appAt(t, m, meshtest.Cache, "ward")
	ward.expect("ATOLL.TAKE tents 1", "NOPERM", "ATOLL.SHARES tents", "[]", "ATOLL.SHARES pay", "NOPERM", "ATOLL.RECLAIM beds camp-0", "NOPERM")
	await := func(a app, command, want string) {
		t.Helper()
		meshtest.Await(t, command+" to give "+want, func() bool { return a.ask(command) == want })
	}
	await(camp, "GET beds", "10")

	m.Split(t)
	ward.expect("ATOLL.TAKE beds 6", "4", "ATOLL.TAKE beds 1", "NOSHARE")
	camp.expect("ATOLL.TAKE beds 5", "NOSHARE", "ATOLL.TAKE beds 1", "9")
	m.Fault(t, "{do: heal}")
	await(ward, "GET beds", "3")
	await(ward, "ATOLL.ONCE first ATOLL.TAKE beds 1", "2")

	m.Fault(t, "{do: kill, node: camp-0}")
	await(ward, "ATOLL.TAKE beds 1", "NOSHARE the rest is out of reach; see ATOLL.SHARES")
	admin.expect("ATOLL.RECLAIM beds camp-0", "2", "ATOLL.RECLAIM beds camp-0", "0")
	ward.expect("ATOLL.TAKE beds 2", "0", "ATOLL.TAKE beds 1", "NOSTOCK")
}
