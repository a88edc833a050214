package drill

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/mesh"
	"atoll/test/drill/report"

	"github.com/klauspost/compress/zstd"
)

const recordFormat = "atoll drill record 1\n"

// Record is all that one load generator saw of nodes on other machines. Its
// times run from Zero, by that generator's clock.
type Record struct {
	Scenario []byte // as YAML
	Nodes    []mesh.Node
	Home     []int // the nodes whose clients it played
	Zero     time.Time
	Drift    time.Duration // how far its wall clock moved against its steady one
	Cores    int

	Log           *load.Log
	Sightings     [][]report.Sighting // by node
	HostReadsPeak int64
	Merges        []check.Span // from when each was noticed until it was visible
	Dumps         []check.Dump
	DumpErrors    []string
}

// Write packs a record.
func (r *Record) Write(out io.Writer) error {
	if _, err := io.WriteString(out, recordFormat); err != nil {
		return err
	}
	packer, err := zstd.NewWriter(out)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(packer).Encode(r), packer.Close())
}

// ReadRecord unpacks one, and refuses one that is cut short or changed.
func ReadRecord(in io.Reader) (*Record, error) {
	format := make([]byte, len(recordFormat))
	if _, err := io.ReadFull(in, format); err != nil || string(format) != recordFormat {
		return nil, errors.New(`it is not a record from this version of "atoll load"`)
	}
	unpacker, err := zstd.NewReader(in)
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	r := new(Record)
	if err = gob.NewDecoder(unpacker).Decode(r); err == nil {
		_, err = io.Copy(io.Discard, unpacker) // the checksum comes last
	}
	if err != nil {
		return nil, fmt.Errorf("the record is damaged: %w", err)
	}
	return r, nil
}
