package server

import "time"

const (
	// At a stop, commands have this long at most, whatever the Timeout, and then their replies a little more.
	lastCommandsWait = 3 * time.Second
	lastRepliesWait  = 250 * time.Millisecond
)

// drain lets each connection answer the commands that it has read, and then tells the host what became of their pops.
func (s *Server) drain() {
	s.each((*conn).stop)
	defer time.AfterFunc(lastCommandsWait, func() { s.each((*conn).expire) }).Stop()
	defer time.AfterFunc(min(s.cfg.Timeout, lastCommandsWait+lastRepliesWait), func() { s.each(func(c *conn) { c.sock.abort() }) }).Stop()
	s.running.Wait()
	s.awaitErrands()
}

// expire makes the connection's commands run out of time now.
func (c *conn) expire() {
	c.expired.Store(true)
	c.sock.wake()
}

func (c *conn) noteExpiry() {
	if !c.expired.Load() {
		return
	}
	latest := c.now - c.server.cfg.Timeout
	c.arrived = min(c.arrived, latest)
	for i := range c.queue {
		c.queue[i].arrived = min(c.queue[i].arrived, latest)
	}
}
