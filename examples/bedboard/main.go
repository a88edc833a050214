// Bedboard serves a live page of the free beds in each shelter.
package main

import (
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"atoll/client"
)

func main() {
	nodes := flag.String("nodes", "127.0.0.1:6379", "Atoll nodes, the nearest first, separated by commas")
	listen := flag.String("listen", "127.0.0.1:8080", "where to serve the page")
	flag.Parse()

	store, err := client.New(client.Options{
		Addrs:    strings.Split(*nodes, ","),
		Password: os.Getenv("ATOLL_PASSWORD"),
	})
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("The bed board is at http://%s", listener.Addr())
	log.Fatal(newServer(store).Serve(listener))
}

func newServer(store *client.Client) *http.Server {
	return &http.Server{Handler: newBoard(store), ReadHeaderTimeout: 10 * time.Second, ConnState: queueLittle}
}

// queueLittle leaves a slow page's counts with the watch, which keeps only the latest. In the kernel, megabytes of them would grow old.
func queueLittle(conn net.Conn, state http.ConnState) {
	if tcp, ok := conn.(*net.TCPConn); ok && state == http.StateNew {
		_ = tcp.SetWriteBuffer(16 << 10) // the page works without it
	}
}
