package cache

import (
	"cmp"
	"slices"
)

// sentJobs has the jobs that other nodes have yet to answer. A job's ID is
// its number in order of sending, times maxJobs, plus its slot.
type sentJobs struct {
	slots    []sentJob
	free     []uint16
	count    uint64 // ever sent
	rationed int    // of those in the slots
}

type sentJob struct {
	*job   // nil in a free slot
	number uint64
	to     *keeper
}

func (s *sentJobs) len() int { return len(s.slots) - len(s.free) }

// nextID is that of the next job to be added.
func (s *sentJobs) nextID() uint64 {
	if len(s.free) == 0 {
		s.free, s.slots = append(s.free, uint16(len(s.slots))), append(s.slots, sentJob{})
	}
	return s.count*maxJobs + uint64(s.free[len(s.free)-1])
}

func (s *sentJobs) add(j *job, to *keeper) {
	id := s.nextID()
	s.slots[pop(&s.free)] = sentJob{j, id, to}
	s.count, s.rationed = s.count+1, s.rationed+j.rationed()
}

// find returns nil unless the job is waiting for an answer from k.
func (s *sentJobs) find(id uint64, k *keeper) *job {
	if i := int(id % maxJobs); i < len(s.slots) && s.slots[i].number == id && s.slots[i].to == k {
		return s.slots[i].job
	}
	return nil
}

func (s *sentJobs) remove(id uint64) {
	s.rationed -= s.slots[id%maxJobs].rationed()
	s.slots[id%maxJobs], s.free = sentJob{}, append(s.free, uint16(id%maxJobs))
	if s.len() == 0 {
		s.slots, s.free = emptied(s.slots, spareJobs), emptied(s.free, spareJobs)
	}
}

// takeBack removes the jobs that match, oldest first.
func (s *sentJobs) takeBack(match func(sentJob) bool, each func(id uint64, j *job)) {
	var taken []sentJob
	for _, sent := range s.slots {
		if sent.job != nil && match(sent) {
			taken = append(taken, sent)
		}
	}
	slices.SortFunc(taken, func(a, b sentJob) int { return cmp.Compare(a.number, b.number) })
	for _, sent := range taken {
		s.remove(sent.number)
		each(sent.number, sent.job)
	}
}
