package bulk

import (
	"fmt"
	"testing"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/data/refusal"
)

func TestABatchWithTooMuchOldDataIsWrittenInParts(t *testing.T) {
	written := 0
	err := inParts(make([]backup.Record, 500), func(part []backup.Record) error {
		if len(part) > 100 {
			return fmt.Errorf("%w: %s", client.ErrRejected, refusal.Oversized)
		}
		written += len(part)
		return nil
	})
	if err != nil || written != 500 {
		t.Errorf("%d records were written: %v", written, err)
	}
}
