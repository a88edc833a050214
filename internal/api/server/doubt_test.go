package server

import (
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/users"
)

// everyCommand gives a line for each name in the catalogue, with as few arguments as it takes.
func everyCommand() map[string]string {
	lines := map[string]string{}
	for name := range catalogue() {
		words := strings.Split(name, "|")
		for arity := byName[words[0]].arity; len(words) < max(arity, -arity); {
			words = append(words, "1")
		}
		if subcommands[name] == nil {
			lines[name] = strings.Join(words, " ")
		}
	}
	return lines
}

var doubts = map[string]func(f *fake){
	"restarted":               (*fake).doubtUsers,
	"emptied":                 func(f *fake) { f.unmet.Store(true); f.server.logins.settled.Store(false) },
	"restarted with its host": func(f *fake) { f.expecting.Store(true); f.server.logins.settled.Store(false) },
	"warned":                  func(f *fake) { f.users().await(true) },
	"woken": func(f *fake) {
		f.users().unproved.Store(true)
		later := f.Now() + time.Minute // so that its split does not become real
		f.server.Changed(later)
	},
}

func TestANodeInDoubtOfItsUsersServesNoCommand(t *testing.T) {
	harmless := strings.Fields(`hello auth reset quit ping echo select command readonly readwrite multi unwatch atoll.session atoll.receipt atoll.unwatch
		client|id client|getname client|info client|setname client|setinfo`)
	for cause, doubt := range doubts {
		t.Run(cause, func(t *testing.T) {
			f, b := startWithBroker(t)
			f.stale.Store(cause == "emptied")
			lines, clients := everyCommand(), map[string]*client{}
			maps.DeleteFunc(lines, func(name, _ string) bool {
				return slices.Contains(harmless, name) || cause == "emptied" && (slices.Contains(selfReports, name) || name == "atoll.peek")
			})
			for name := range lines {
				clients[name] = f.dialAna()
			}
			doubt(f)
			for name, c := range clients {
				c.send(lines[name])
			}
			for name, c := range clients {
				got, _ := c.r.ReadString('\n')
				switch code, _, _ := strings.Cut(strings.TrimSpace(got), " "); {
				case code == "-STALE", code == "-TRYAGAIN", code == "+UNKNOWN" && name == "atoll.outcome":
				case (code == "-ERR" || code == "-NOSCRIPT") && refusedForItsForm(lines[name]):
				case code == "-ERR" && cause == "emptied" && !strings.Contains(got, "unknown") && find(argsOfLine(lines[name])[0]).kind != plain: // bad arguments of a read
				default:
					t.Errorf("%s: %q", lines[name], got)
				}
			}
			if len(b.calls) > 0 {
				t.Error("the broker was asked")
			}
			f.dial().script("AUTH newcomer password", "-TRYAGAIN...", "HELLO 3 AUTH newcomer password", "-TRYAGAIN...", "AUTH atoll.rescue wrong", "-WRONGPASS...")
		})
	}
}

func argsOfLine(line string) (args [][]byte) {
	for word := range strings.FieldsSeq(line) {
		args = append(args, []byte(word))
	}
	return args
}

func refusedForItsForm(line string) bool {
	cmd, refusal := lookup(argsOfLine(line))
	if refusal == "" && cmd.ops != nil {
		_, refusal = cmd.ops(nil, argsOfLine(line))
	}
	return refusal != "" || cmd == execCommand || cmd == discardCommand
}

func TestANodeThatKnowsNoUserStillWaitsAfterAFreezeThatABriefStallFollows(t *testing.T) {
	mesh := new(loneUsers)
	mesh.Start(&noUsers)
	mesh.unproved.Store(true)
	f := start(t, Config{Users: mesh, Timeout: 100 * time.Millisecond})
	f.server.Changed(f.Now())
	f.server.Changed(f.Now() + time.Minute)
	f.server.Changed(f.Now() + time.Minute + 400*time.Millisecond)
	c := f.dial()
	c.script("ATOLL.PEEK k", "-STALE...", "ACL SETUSER extra on", "-TRYAGAIN...")
	mesh.unproved.Store(false)
	c.script("GET k", "nil")
}

func TestACommandThatWaitedForNewsOfItsUserGoesByThatNews(t *testing.T) {
	for rules, want := range map[string]string{"+get": "1", "-get": "-NOPERM..."} {
		_, mesh, ana := startWithAna(t)
		mesh.await(true)
		ana.send("PING", "GET a")
		ana.expect("+PONG")
		mesh.setAna(t, rules)
		mesh.await(false)
		ana.expect(want)
	}
}

func TestAUserThatIsOnItsWayIsNotCalledMissing(t *testing.T) {
	f, _ := startWithBroker(t)
	bucket := users.Buckets(1)
	for !bucket.Has("newcomer") {
		bucket <<= 1
	}
	f.users().awaited.Store(uint32(bucket))
	f.server.FollowUsers()
	ana := f.dialAna()
	ana.script("GET a", "nil")
	ana.script("ACL DELUSER newcomer", "-TRYAGAIN...")
}

func TestALoginWaitsForNewsOfItsUserAndSoDoesTheTransactionBehindIt(t *testing.T) {
	f, mesh, ana := startWithAna(t)
	ana.script("ACL SETUSER default off", "+OK")
	mesh.setAna(t, "off")
	mesh.await(true)
	c := f.dial()
	c.send("PING", "AUTH ana any", "MULTI", "SET a "+strings.Repeat("x", 20000), "DISCARD", "GET a")
	c.expect("-NOAUTH...")
	mesh.setAna(t, "on")
	mesh.await(false)
	c.expect("+OK", "+OK", "+QUEUED", "+OK", "1")
}

func TestNoHeldListingShowsAKeyThatIsHiddenMeanwhile(t *testing.T) {
	for _, cmd := range commands {
		if cmd.query == nil {
			continue
		}
		f, mesh, ana := startWithAna(t)
		ana.script("DEL a b", ":2", "SET hidden 1", "+OK")
		f.stale.Store(true)
		ana.send("PING", cmd.name+map[int]string{-2: " 0", 2: " *"}[cmd.arity], "QUIT")
		ana.expect("+PONG")
		mesh.setAna(t, "resetkeys ~a")
		f.stale.Store(false)
		f.server.Changed(f.Now())
		if got, _ := ana.r.ReadString(0); strings.Contains(got, "hidden") || got == "" {
			t.Errorf("%s: %q", cmd.name, got)
		}
	}
}

func TestAHeldWriteShowsNoValueToAUserWhoHasLostIt(t *testing.T) {
	for line, want := range map[string]string{"GETSET a 2": "-UNCERTAIN...", "INCR a": "-UNCERTAIN...", "SET a 2": "+OK"} {
		f, mesh, ana := startWithAna(t)
		f.stall()
		ana.send(line)
		f.awaitOps(1)
		mesh.setAna(t, "resetkeys")
		f.resume()
		ana.expect(want)
	}
}

func TestABlockedReaderEndsWithItsRight(t *testing.T) {
	for rules, want := range map[string]string{"off": "-NOAUTH...", "-xread": "-NOPERM..."} {
		_, mesh, ana := startWithAna(t)
		ana.send("GET a", "XREAD BLOCK 0 STREAMS reports $")
		ana.expect("1")
		mesh.setAna(t, rules)
		ana.expect(want)
	}
}

func (c *client) expectEnded(t *testing.T) {
	t.Helper()
	c.send("PING")
	if got, err := c.r.ReadString('\n'); err == nil {
		t.Errorf("the connection is still served: %q", got)
	}
}

func TestARevocationThatComesDuringAnEditEndsTheEditor(t *testing.T) {
	for _, line := range []string{"ACL SETUSER tablet on", "ACL SETUSER ana on", "ACL SETUSER ana off"} {
		for _, before := range []bool{false, true} {
			f, mesh, ana := startWithAna(t)
			want := "-NOAUTH..."
			if !before {
				mesh.meanwhile <- func() {}
				want = "+OK"
			}
			mesh.meanwhile <- func() { mesh.setAna(t, "off") }
			ana.script(line, want)
			ana.expectEnded(t)
			f.dial().script("AUTH ana any", "-WRONGPASS...")
		}
	}
}

func TestAUserThatShutsItselfOutStaysUntilAnotherDoes(t *testing.T) {
	_, mesh, ana := startWithAna(t)
	ana.script("ACL SETUSER ana off", "+OK", "ACL SETUSER tablet on", "+OK")
	mesh.setAna(t, "-del")
	ana.script("GET a", "1")
	mesh.setAna(t, "off")
	ana.expectEnded(t)
}

func TestTheRescuerComesFromAnyAddressOfTheNodesMachineAndNoOther(t *testing.T) {
	at := func(ip string) net.Addr { return &net.TCPAddr{IP: net.ParseIP(ip)} }
	for from, want := range map[string]bool{"127.0.0.1": true, "192.0.2.1": true, "192.0.2.2": false} {
		if got := sameMachine(at(from), at("192.0.2.1")); got != want {
			t.Errorf("%s: %v", from, got)
		}
	}
}
