package mesh

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"atoll/test/drill/scenario"
)

// runFake lets the test binary stand in for atoll, and reports whether it did.
func runFake(args []string) bool {
	flag := func(name string) string { return args[slices.Index(args, "--"+name)+1] }
	switch args[0] {
	case "init":
		must(0, os.Mkdir(filepath.Join(flag("dir"), "founded"), 0o700))
		must(0, os.WriteFile(filepath.Join(flag("dir"), secretFile), []byte("hush"), 0o600))
		must(0, os.WriteFile(filepath.Join(flag("dir"), "joined"), nil, 0o600))
	case "serve":
		fakeServe(flag)
	case "up":
		must(Start(context.Background(), must(scenario.Parse([]byte(chain))), Options{Dir: flag("dir")}))
		time.Sleep(time.Minute)
	default:
		return false
	}
	return true
}

// fakeServe is ready once word of the mesh has reached it through seed
// addresses. It names as host and standby whatever its status file holds.
func fakeServe(flag func(string) string) {
	dir := flag("dir")
	must(os.ReadFile(filepath.Join(dir, secretFile)))
	if _, err := os.Stat(filepath.Join(dir, "poison")); err == nil {
		panic("poisoned")
	}
	joined := func() bool { _, err := os.Stat(filepath.Join(dir, "joined")); return err == nil }
	udp := must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(flag("listen")))))
	go func() {
		for ; ; time.Sleep(20 * time.Millisecond) {
			for seed := range strings.SplitSeq(flag("seed"), ",") {
				udp.WriteToUDPAddrPort(fmt.Append(nil, "?", joined()), netip.MustParseAddrPort(seed))
			}
		}
	}()
	go func() {
		for buffer := make([]byte, 100); ; {
			size, from, _ := udp.ReadFromUDPAddrPort(buffer)
			if strings.HasSuffix(string(buffer[:size]), "true") && !joined() {
				os.WriteFile(filepath.Join(dir, "joined"), nil, 0o600)
			}
			if buffer[0] == '?' {
				udp.WriteToUDPAddrPort(fmt.Append(nil, "!", joined()), from)
			}
		}
	}()
	resp := must(net.Listen("tcp", flag("resp")))
	go http.ListenAndServe(flag("http"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !joined() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	for {
		conn := must(resp.Accept())
		request := make([]byte, 100)
		if size, _ := conn.Read(request); string(request[:size]) == "save" {
			file := must(os.Create(filepath.Join(dir, "saved")))
			_, err := file.Write(request)
			fmt.Fprintln(conn, errors.Join(err, file.Sync(), file.Close()))
			conn.Close()
			continue
		}
		status, _ := os.ReadFile(filepath.Join(dir, "..", "status"))
		host, standby, _ := strings.Cut(string(status), " ")
		fmt.Fprintf(conn, "*6\r\n$7\r\nmembers\r\n:3\r\n$4\r\nhost\r\n$%d\r\n%s\r\n$7\r\nstandby\r\n$%d\r\n%s\r\n",
			len(host), host, len(standby), standby)
		conn.Close()
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
