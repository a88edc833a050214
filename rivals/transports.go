package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	fork "github.com/apernet/quic-go"
	"github.com/quic-go/quic-go"
	"github.com/xtaci/kcp-go/v5"
	"github.com/xtls/xray-core/transport/internet/hysteria/congestion"
	"golang.org/x/sys/unix"
)

var (
	listenAt, dialTo = fmt.Sprint(near, ":", serverPort), fmt.Sprint(far, ":", serverPort)
	ctx              = context.Background()

	transports = map[string]transport{
		"link":      overLink,
		"tcp-cubic": overStream(tcp("cubic")),
		"tcp-bbr":   overStream(tcp("bbr")),
		"quic":      overStream(plainQUIC),
		"quic-bbr":  overStream(forkedQUIC),
		"kcp":       overStream(reedSolomonKCP(0, 0)),
		"kcp-rs":    overStream(reedSolomonKCP(10, 3)),
	}
)

// A stream starts to listen, and gives the ways to get its two ends.
type stream func() (accept func() io.Reader, dial func() io.Writer)

func overStream(s stream) transport {
	return func(got func([]byte)) func([]byte) {
		accept, dial := s()
		go func() {
			for r, msg := accept(), make([]byte, *size); ; got(msg) {
				must(io.ReadFull(r, msg))
			}
		}()
		w := dial()
		return func(msg []byte) { must(w.Write(msg)) }
	}
}

// keys makes a certificate for this run, which only this run's client trusts.
func keys() (server, client *tls.Config) {
	public, private, err := ed25519.GenerateKey(nil)
	check(err)
	template := &x509.Certificate{DNSNames: []string{"rivals"}, NotAfter: time.Now().Add(time.Hour)}
	der, roots := must(x509.CreateCertificate(rand.Reader, template, template, public, private)), x509.NewCertPool()
	roots.AddCert(must(x509.ParseCertificate(der)))
	return &tls.Config{NextProtos: template.DNSNames, Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}},
		&tls.Config{NextProtos: template.DNSNames, ServerName: "rivals", RootCAs: roots}
}

func tcp(controller string) stream {
	return func() (func() io.Reader, func() io.Writer) {
		server, client := keys()
		listener := must(tls.Listen("tcp", listenAt, server))
		dialer := &net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
			return c.Control(func(fd uintptr) {
				check(unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, controller))
			})
		}}
		return func() io.Reader { return must(listener.Accept()) },
			func() io.Writer { return must(tls.DialWithDialer(dialer, "tcp", dialTo, client)) }
	}
}

func plainQUIC() (func() io.Reader, func() io.Writer) {
	server, client := keys()
	listener := must(quic.ListenAddr(listenAt, server, nil))
	return func() io.Reader { return must(must(listener.Accept(ctx)).AcceptUniStream(ctx)) },
		func() io.Writer { return must(must(quic.DialAddr(ctx, dialTo, client, nil)).OpenUniStream()) }
}

func forkedQUIC() (func() io.Reader, func() io.Writer) {
	server, client := keys()
	listener := must(fork.ListenAddr(listenAt, server, nil))
	return func() io.Reader { return must(must(listener.Accept(ctx)).AcceptUniStream(ctx)) },
		func() io.Writer {
			conn := must(fork.DialAddr(ctx, dialTo, client, nil))
			congestion.UseBBR(conn)
			return must(conn.OpenUniStream())
		}
}

// reedSolomonKCP is KCP at its fastest documented settings, with no congestion control.
func reedSolomonKCP(data, parity int) stream {
	return func() (func() io.Reader, func() io.Writer) {
		cipher := must(kcp.NewAESGCMCrypt([]byte(rand.Text())[:16]))
		listener := must(kcp.ListenWithOptions(listenAt, cipher, data, parity))
		tune := func(s *kcp.UDPSession) *kcp.UDPSession {
			s.SetNoDelay(1, 10, 2, 1)
			s.SetWindowSize(4096, 4096)
			s.SetMtu(1232)
			return s
		}
		return func() io.Reader { return tune(must(listener.AcceptKCP())) },
			func() io.Writer { return tune(must(kcp.DialWithOptions(dialTo, cipher, data, parity))) }
	}
}
