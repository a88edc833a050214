package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"atoll/internal/data/wire"
)

// An etcdClient makes gRPC calls on one HTTP/2 connection. The four messages that
// it needs are written out here, which keeps etcd's client out of the module.
type etcdClient struct {
	addr string
	http http.Client
}

func dialEtcd(addr string) *etcdClient {
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1, DisableCompression: true}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &etcdClient{addr, http.Client{Transport: transport, Timeout: answerWait}}
}

func (c *etcdClient) close() { c.http.CloseIdleConnections() }

func (c *etcdClient) call(method string, request []byte) ([]byte, error) {
	const frameHead = 5 // not compressed, and the length
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...)
	r, err := http.NewRequest(http.MethodPost, "http://"+c.addr+"/etcdserverpb."+method, bytes.NewReader(frame))
	if err != nil {
		return nil, err
	}
	r.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
	reply, err := c.http.Do(r)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil {
		return nil, err
	}
	if reply.Trailer.Get("Grpc-Status") != "0" || len(body) < frameHead {
		return nil, fmt.Errorf("%s failed: %s%s", method, reply.Header.Get("Grpc-Message"), reply.Trailer.Get("Grpc-Message"))
	}
	return body[frameHead:], nil
}

// appendField appends a protocol buffer field that holds bytes or a message.
func appendField(b []byte, number byte, data []byte) []byte {
	return wire.AppendBytes(append(b, number<<3|2), data)
}

// field follows a path of field numbers to some bytes or an integer, or gives zeros.
func field(data []byte, path ...uint64) (_ []byte, integer uint64) {
	for _, number := range path {
		r := wire.NewReader(data)
		for tag := uint64(0); tag>>3 != number; {
			if data, integer = nil, 0; r.Len() == 0 {
				break
			}
			if tag = r.Uint(); tag&7 == 2 {
				data = r.Bytes()
			} else {
				integer = r.Uint()
			}
		}
	}
	return data, integer
}

func putRequest(key uint32) []byte {
	return appendField(appendField(nil, 1, appendKey(nil, key)), 2, appendValue(nil, key, rand.Uint64()))
}

// inParallel is gRPC's pipelining: a stream for each key.
func inParallel(keys []uint32, do func(key uint32) error) error {
	errs := make([]error, len(keys))
	var calls sync.WaitGroup
	for i := 1; i < len(keys); i++ {
		calls.Go(func() { errs[i] = do(keys[i]) })
	}
	errs[0] = do(keys[0])
	calls.Wait()
	return cmp.Or(errs...)
}

func (c *etcdClient) write(keys []uint32) error {
	return inParallel(keys, func(key uint32) error {
		for {
			// This refusal is etcd's back-pressure. The write counts once it is taken.
			if _, err := c.call("KV/Put", putRequest(key)); err == nil || !strings.HasSuffix(err.Error(), "too many requests") {
				return err
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func (c *etcdClient) fill(keys []uint32) error {
	var txn []byte
	for _, key := range keys {
		txn = appendField(txn, 2, appendField(nil, 2, putRequest(key))) // success, request_put
	}
	_, err := c.call("KV/Txn", txn)
	return err
}

// read is serializable: it asks no other member, as Atoll's and Valkey's reads do not.
func (c *etcdClient) read(keys []uint32) error {
	return inParallel(keys, func(key uint32) error {
		reply, err := c.call("KV/Range", append(appendField(nil, 1, appendKey(nil, key)), 7<<3, 1))
		if value, _ := field(reply, 2, 5); err == nil && !isValueOf(key, value) { // kvs, value
			err = wrongValue(key, value)
		}
		return err
	})
}

func checkLeader(addr string) error {
	c := dialEtcd(addr)
	defer c.close()
	reply, err := c.call("Maintenance/Status", nil)
	_, self := field(reply, 1, 2) // header, member_id
	if _, leader := field(reply, 4); err == nil && (leader == 0 || leader != self) {
		err = errors.New("etcd has no leader")
	}
	return err
}
