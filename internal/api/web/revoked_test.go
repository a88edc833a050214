package web_test

import (
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"atoll/test/drill/meshtest"
)

// missRevocation takes all of ana's rights while the camp is off.
func missRevocation(t *testing.T) *meshtest.Mesh {
	m := meshtest.Start(t)
	appAt(t, m, "camp-0", "").expect("ACL SETUSER ana on >ana123 ~* +@all", "OK", "SET k private", "OK")
	m.Fault(t, "{do: kill, node: camp}")
	appAt(t, m, "base-0", "").expect("ACL SETUSER ana -@all", "OK")
	return m
}

func TestANodeThatHasJustStartedServesNoUserWhoWasRevokedMeanwhile(t *testing.T) {
	for name, c := range map[string]struct{ started, rtt string }{
		"one node":              {"camp-0", "120ms"},
		"one node by satellite": {"camp-0", "640ms"},
		"a whole site":          {"camp", "400ms"},
	} {
		t.Run(name, func(t *testing.T) {
			m := missRevocation(t)
			m.Fault(t, "{do: link, name: radio, rtt: "+c.rtt+"}")
			m.Fault(t, "{do: start, node: "+c.started+"}")
			var asking sync.WaitGroup
			defer asking.Wait()
			for _, command := range []string{"ATOLL.PEEK k", "ACL LIST", "ATOLL.STATUS", "ATOLL.MESH", "INFO", "ATOLL.EXEC 1 INFO", "ATOLL.FORGET base-1", "SET k 1"} {
				ana := appAt(t, m, "camp-0", "ana")
				asking.Go(func() { ana.expectRefused(command) })
			}
			for _, path := range []string{"/v1/status", "/metrics", "/v1/keys/k?peek=true"} {
				address := strings.Replace(callerOf(t, m, "camp-0").base, "//", "//ana:ana123@", 1) + path
				asking.Go(func() {
					if answer, err := http.Get(address); err != nil {
						t.Error(err)
					} else if answer.Body.Close(); answer.StatusCode != http.StatusForbidden {
						t.Errorf("%s: %s", path, answer.Status)
					}
				})
			}
		})
	}
}

func TestANodeThatStartsCutOffGoesByTheUsersOnItsDisk(t *testing.T) {
	m := missRevocation(t)
	m.Fault(t, "{do: split, sides: [[camp], [rest]]}")
	m.Fault(t, "{do: start, node: camp-0}")
	appAt(t, m, "camp-0", "ana").expect("ATOLL.PEEK k", "[value private")
}

func TestANodeThatWakesServesNoUserWhoWasRevokedMeanwhile(t *testing.T) {
	m := meshtest.Start(t)
	admin := appAt(t, m, "base-0", "")
	m.Fault(t, "{do: link, name: radio, rtt: 200ms}")
	admin.expect("ACL SETUSER ana on >ana123 ~* +@all", "OK")
	var asking sync.WaitGroup
	defer asking.Wait()
	apps := map[string]app{}
	for _, command := range []string{"ATOLL.PEEK k", "ACL LIST", "ATOLL.STATUS", "SET k 1"} {
		apps[command] = appAt(t, m, "camp-0", "ana")
	}
	m.Pause(t, "camp-0", 5*time.Second)
	m.Pause(t, "camp-1", 5*time.Second)
	admin.expect("ACL SETUSER ana -@all", "OK")
	for command, ana := range apps {
		asking.Go(func() {
			ana.ask("AUTH ana ana123") // until it wakes
			ana.expectRefused(command)
		})
	}
}

func (a app) expectRefused(command string) {
	if got := a.ask(command); !strings.HasPrefix(got, "NOPERM") && !strings.HasPrefix(got, "TRYAGAIN") {
		a.t.Errorf("%s: %.60q", command, got)
	}
}

func TestANodeThatStartsAloneCallsAnOutcomeUnknown(t *testing.T) {
	m := meshtest.Start(t)
	m.Fault(t, "{do: kill, node: camp}")
	m.Fault(t, "{do: split, sides: [[camp], [rest]]}")
	m.Fault(t, "{do: start, node: camp-0}")
	if got := appAt(t, m, "camp-0", "").ask("ATOLL.OUTCOME some-id"); got != "UNKNOWN" {
		t.Error(got)
	}
}

func TestTheWaitForTheUsersIsPartOfARequestsTime(t *testing.T) {
	m := meshtest.Start(t)
	m.Fault(t, "{do: kill, node: camp}")
	m.Fault(t, "{do: link, name: radio, rtt: 1200ms}")
	m.Fault(t, "{do: start, node: camp}")
	meshtest.Await(t, "the HTTP port", func() bool {
		conn, err := net.Dial("tcp", strings.TrimPrefix(callerOf(t, m, "camp-0").base, "http://"))
		return err == nil && conn.Close() == nil
	})
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, line := range []string{"GET /v1/keys/k", "PUT /v1/keys/k"} {
		c := callerOf(t, m, "camp-0")
		asking.Go(func() {
			began := time.Now()
			if a, took := c.do(line, ""), time.Since(began); took > 3*time.Second {
				t.Errorf("%s took %v: %s", line, took, a.body)
			}
		})
	}
}

func TestAnEmptyNodeCallsNoPasswordWrongAndStillGivesItsStatus(t *testing.T) {
	m := meshtest.Start(t)
	m.Fault(t, "{do: kill, node: camp-1}")
	m.Fault(t, "{do: split, sides: [[camp-1], [rest]]}")
	m.Fault(t, "{do: start, node: camp-1, disk: empty}")
	appAt(t, m, "camp-1", "").expect("AUTH ana ana123", "TRYAGAIN", "ACL LIST", "TRYAGAIN", "PUBLISH alerts a", "TRYAGAIN", "ATOLL.PEEK k", "STALE", "ATOLL.STATUS", "[")
	web := callerOf(t, m, "camp-1")
	web.expect(503, "TRYAGAIN", "GET /v1/keys/k", "", basic("ana")...)
	web.expect(200, "camp-1", "GET /v1/status", "")
}
