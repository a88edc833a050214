package bulk

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"atoll/cmd/atoll/console"
)

// A Shortfall is all that keeps a copy from being whole and true. It names each cause as that is found.
type Shortfall struct {
	Note func(text string) // may be nil

	mu                          sync.Mutex
	skipped, differing, doubted int64
}

func (s *Shortfall) tell(count *int64, format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if *count++; s.Note != nil {
		s.Note(fmt.Sprintf(format, args...))
	}
}

func (s *Shortfall) skip(key, why string)   { s.tell(&s.skipped, "skipped %.200q: %s", key, why) }
func (s *Shortfall) differ(key, why string) { s.tell(&s.differing, "%.200q differs: %s", key, why) }
func (s *Shortfall) doubt(why string)       { s.tell(&s.doubted, "%s", why) }

// Skipped counts the keys that the copy lacks.
func (s *Shortfall) Skipped() int64 { return s.skipped }

// Err fails a job that is not whole, so that no script goes on to retire the old server.
func (s *Shortfall) Err() error {
	var faults []string
	if s.skipped > 0 {
		faults = append(faults, "lacks "+console.Count(s.skipped, "key"))
	}
	if s.differing > 0 {
		faults = append(faults, "differs in "+console.Count(s.differing, "key"))
	}
	if s.doubted > 0 {
		faults = append(faults, "could not be checked in full")
	}
	if faults == nil {
		return nil
	}
	return errors.New("the copy " + strings.Join(faults, ", and ") + ", as said above")
}
