package backup

import (
	"bytes"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/client"
)

var sample = []Record{
	{Key: "beds", Value: "12"},
	{Key: "\x00\xff", Value: strings.Repeat("\xfe", 64<<10)},
	{Key: "", Value: ""},
	{Key: "beds", Conflict: &client.Conflict{Value: "9", Exists: true, Version: "v2", Time: time.UnixMilli(1700000000123).UTC(), Node: "camp-1"}},
	{Key: "gone", Conflict: &client.Conflict{Version: "v1", Time: time.UnixMilli(5).UTC(), Node: "base-0"}},
}

func readAll(file []byte) (records []Record, err error) {
	err = Read(bytes.NewReader(file), func(r Record) error {
		records = append(records, r)
		return nil
	})
	return records, err
}

func writeSample(t *testing.T) []byte {
	var file bytes.Buffer
	w, err := NewWriter(&file, 0)
	for i := 0; i < len(sample) && err == nil; i++ {
		err = w.Write(sample[i])
	}
	if err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestNewAndOldFilesReadBack(t *testing.T) {
	old, err := os.ReadFile("testdata/version1.backup")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range [][]byte{writeSample(t), old} {
		if got, err := readAll(file); err != nil || !reflect.DeepEqual(got, sample) {
			t.Fatalf("got %d records, %v", len(got), err)
		}
	}
}

func TestDamageNeverChangesARecordUnnoticed(t *testing.T) {
	file := writeSample(t)
	for at := range file {
		if _, err := readAll(file[:at]); err == nil {
			t.Errorf("a cut at %d of %d went unnoticed", at, len(file))
		}
		for bit := range 8 {
			flipped := slices.Clone(file)
			flipped[at] ^= 1 << bit
			if got, err := readAll(flipped); err == nil && !reflect.DeepEqual(got, sample) {
				t.Errorf("a flip in byte %d changed the records", at)
			}
		}
	}
	for want, other := range map[string][]byte{
		"format version 4": bytes.Replace(file, []byte("2\n"), []byte("4\n"), 1),
		"checksum":         slices.Concat(file, file),
		"atoll import":     []byte("key,value\n"),
	} {
		if _, err := readAll(other); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
