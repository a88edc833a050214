package server

import (
	"slices"
	"time"
)

// A parking keeps the order of a request that has had its turn in the line, and waits for word of its client.
// Its machine's later writes of the same keys wait behind it, for linePatience at most. It is under Server.starting.
type parking struct {
	keys      []uint64
	behind    []*parking
	followers []*socket     // to wake when it leaves
	until     time.Duration // zero once it has left
}

// parkedKeys has the last request that has parked, for each key of each machine.
type parkedKeys map[uint64]*parking

// blocks reports whether a request must wait for one that parked before it came.
func (p parkedKeys) blocks(f *flight, sock *socket, now time.Duration) bool {
	if len(p) == 0 {
		return false
	}
	p.add(f, sock, now)
	return slices.ContainsFunc(f.parking.behind, func(ahead *parking) bool { return now < ahead.until })
}

func (p parkedKeys) add(f *flight, sock *socket, now time.Duration) {
	if f.parking != nil {
		return
	}
	own := &parking{until: now + linePatience}
	for _, op := range f.request.Ops {
		key := hashKey(op.Key) + f.sent.Machine
		if ahead := p[key]; ahead != nil && ahead != own {
			own.behind, ahead.followers = append(own.behind, ahead), append(ahead.followers, sock)
		}
		p[key], own.keys = own, append(own.keys, key)
	}
	f.parking = own
}

func (p parkedKeys) remove(f *flight) {
	if f.parking == nil {
		return
	}
	for _, key := range f.parking.keys {
		if p[key] == f.parking {
			delete(p, key)
		}
	}
	for _, sock := range f.parking.followers {
		sock.wake()
	}
	*f.parking = parking{}
}
