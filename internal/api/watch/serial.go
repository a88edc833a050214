package watch

import (
	"sync"
	"time"
)

// A Serial runs a Hub in a real process. It has a goroutine only while it has work.
type Serial struct {
	mu      sync.Mutex
	queue   []func()
	running bool
}

// After is for NewHub. It does not block.
func (s *Serial) After(d time.Duration, do func()) {
	if d > 0 {
		time.AfterFunc(d, func() { s.After(0, do) })
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue = append(s.queue, do); !s.running {
		s.running = true
		go s.run()
	}
}

func (s *Serial) run() {
	for due := s.take(); due != nil; due = s.take() {
		for _, do := range due {
			do()
		}
	}
}

func (s *Serial) take() (due []func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	due, s.queue, s.running = s.queue, nil, s.queue != nil
	return due
}
