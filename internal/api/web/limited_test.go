package web_test

import (
	"strings"
	"testing"

	"github.com/gomodule/redigo/redis"

	"atoll/test/drill/meshtest"
)

func (a app) pipeline(lines ...string) {
	for _, line := range lines {
		words := strings.Fields(line)
		meshtest.Must(a.t, a.Send(words[0], redis.Args{}.AddFlat(words[1:])...))
	}
	meshtest.Must(a.t, a.Flush())
}

func TestALimitedUsersPipelineAnswersAsSingleCommandsDo(t *testing.T) {
	m := meshtest.Start(t)
	admin := appAt(t, m, meshtest.Keeper, "")
	admin.expect("ACL SETUSER crew on >crew123 +@read +@write +@pubsub ~beds:* resetchannels &ward:*", "OK")
	t.Run("a read ahead of a write", func(t *testing.T) {
		crew := appAt(t, m, meshtest.Keeper, "crew")
		crew.expect("SET beds:a 1", "OK")
		crew.pipeline("SET beds:b 1", "GET beds:a", "SET beds:a 2")
		for _, want := range []string{"OK", "1", "OK"} {
			crew.hears(want)
		}
	})
	t.Run("a subscription after a refused one", func(t *testing.T) {
		crew := appAt(t, m, meshtest.Keeper, "crew")
		crew.pipeline("SUBSCRIBE ward:a", "SUBSCRIBE ward:b", "SUBSCRIBE office")
		for _, want := range []string{"[subscribe ward:a", "[subscribe ward:b", "NOPERM"} {
			crew.hears(want)
		}
		crew.expect("SUBSCRIBE ward:c", "[subscribe ward:c")
		appAt(t, m, meshtest.Keeper, "").expect("PUBLISH office hello", "0", "PUBLISH ward:c hello", "1")
		crew.hears("[message ward:c hello")
	})
}

func TestPeekingByNameShowsNoMembers(t *testing.T) {
	m := meshtest.Start(t)
	admin := appAt(t, m, meshtest.Keeper, "")
	admin.expect("ACL SETUSER crew on >crew123 ~* +@read -@hash +atoll.peek", "OK", "HSET h f private", "1", "SADD s open", "1")
	crew := appAt(t, m, meshtest.Keeper, "crew")
	if hash, set := crew.ask("ATOLL.PEEK h"), crew.ask("ATOLL.PEEK s"); strings.Contains(hash, "private") || !strings.Contains(set, "open") {
		t.Errorf("a user who may read only the set saw %s and %s", hash, set)
	}
}
