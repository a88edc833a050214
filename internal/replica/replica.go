// Package replica is a node's durable copy of the store.
package replica

import (
	"errors"
	"log/slog"
	"time"

	"atoll/internal/disk"
	"atoll/internal/frontier"
	"atoll/internal/record"
	"atoll/internal/store"
)

// A Lane is a queue of jobs that run one at a time, in order.
type Lane int

// The lanes.
const (
	LogLane Lane = iota
	FileLane
	BulkLane
	Lanes = 3
)

// A Runner runs job off the loop, then done on it.
type Runner interface {
	Run(lane Lane, job func(), done func(now time.Duration))
}

// A Parcel adds exactly Gives to a holder of Requires.
type Parcel struct {
	Requires, Gives frontier.Frontier
	Chunks          [][]byte
}

// Config is what Open needs.
type Config struct {
	FS              disk.FS
	Mesh, Node      string
	Runner          Runner
	Log             *slog.Logger
	CheckpointBytes int64
	Applied         func(now time.Duration, b record.Batch)
}

// A Replica is the durable copy. Only its signatures exist so far.
type Replica struct{}

func Open(Config) (*Replica, error)                                                          { return nil, errors.ErrUnsupported }
func Found(fs disk.FS, mesh, node string, meta []byte) error                                 { return errors.ErrUnsupported }
func (*Replica) Damaged() bool                                                               { return false }
func (*Replica) Store() *store.Store                                                         { return nil }
func (*Replica) Held() frontier.Frontier                                                     { return nil }
func (*Replica) Seen() frontier.Frontier                                                     { return nil }
func (*Replica) Accepted() frontier.Frontier                                                 { return nil }
func (*Replica) Add(now time.Duration, b record.Batch, urgent bool) bool                     { return false }
func (*Replica) Hold(now time.Duration, b record.Batch, synced func(now time.Duration))      {}
func (*Replica) Tail() []record.Batch                                                        { return nil }
func (*Replica) AddParcel(now time.Duration, p Parcel) bool                                  { return false }
func (*Replica) BuildParcel(have frontier.Frontier, built func(now time.Duration, p Parcel)) {}
func (*Replica) Meta() []byte                                                                { return nil }
func (*Replica) SaveMeta(meta []byte)                                                        {}
func (*Replica) Healthy() bool                                                               { return false }
func (*Replica) Step(now time.Duration) (next time.Duration)                                 { return now }
