package server

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"
)

// BenchmarkPipeline times one command, in pipelines of several lengths.
func BenchmarkPipeline(b *testing.B) {
	for _, exchange := range [][2]string{{"GET a", "$1\r\n1\r\n"}, {"SET a 1", "+OK\r\n"}} {
		for _, length := range []int{1, 16, 20_000} {
			b.Run(fmt.Sprint(exchange[0][:3], "/", length), func(b *testing.B) {
				c := start(b, Config{}).dial()
				c.script("SET a 1", "+OK")
				c.SetDeadline(time.Time{})
				commands, replies := bytes.Repeat(encode(exchange[0]), length), make([]byte, length*len(exchange[1]))
				for range (b.N + length - 1) / length {
					c.Write(commands)
					if _, err := io.ReadFull(c.r, replies); err != nil || !bytes.HasSuffix(replies, []byte(exchange[1])) {
						b.Fatalf("%.40q, %v", replies, err)
					}
				}
			})
		}
	}
}
