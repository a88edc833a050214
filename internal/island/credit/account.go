package credit

import (
	"cmp"
	"maps"
	"math"
	"time"

	"atoll/internal/data/record"
)

const (
	// A request that costs more than BulkBytes is bulk work, and so is what one node writes beyond OrdinaryRate bytes a second.
	BulkBytes, OrdinaryRate = 4 << 10, 32 << 10
	// Between sites, bulk work begins at firstRate, or at twice the rate of the keeper's ordinary writes, so that all backlogs drain abreast.
	// It doubles in the time that word of a queue takes to come.
	firstRate = 128 << 10
	// writerMemory is longer than a write is held.
	writerMemory = 4 * time.Second
	// savedBytes is how much ordinary credit outlasts a stall. So few bytes fill no link.
	savedBytes = 16 << 10
)

// An Account is a keeper's credit. It does not belong to an epoch. Its zero value is ready.
type Account struct {
	// Overdraft is bytes of large requests that need no credit. Only the simulator sets it, to make the feed fall behind.
	Overdraft int

	place   Place
	granted grant

	all, bulk, large bucket
	tried            float64 // the rate that bulk work has worked up to
	// ordinary is what ordinary writes have brought with them. It is more than they need, so that a backlog of them always shrinks.
	ordinary int
	paidTo   map[record.Writer]time.Duration // each node's writes, at the OrdinaryRate
	came     float64                         // about the last second's ordinary bytes
	filledAt time.Duration
}

// A bucket lets a request of any size go, and is then in debt for it.
type bucket struct {
	rate, tokens float64
	owes         float64 // the size of that request. Smaller ones need not wait until it is paid for
}

func (b *bucket) fill(elapsed time.Duration) {
	if b.rate == unlimited {
		b.tokens = 1
	} else {
		b.tokens = min(b.tokens+b.rate*elapsed.Seconds(), b.rate*max(elapsed, linkQueue).Seconds())
	}
}

// wait is the time until a request may go.
func (b *bucket) wait(size int) time.Duration {
	lacks := min(float64(size)-b.owes, 0) - b.tokens
	return time.Duration(math.Ceil(max(lacks, 0) / b.rate * float64(time.Second)))
}

func (b *bucket) take(size int) {
	if b.tokens >= 0 {
		b.owes = float64(size)
	}
	b.tokens -= float64(size)
}

// Came takes in a new request of a node, and reports whether it is ordinary.
func (a *Account) Came(now time.Duration, from record.Writer, size int, retry bool) (ordinary bool) {
	paidTo := max(a.paidTo[from], now-time.Second) + time.Duration(size)*time.Second/OrdinaryRate
	if size > BulkBytes || paidTo > now {
		return false
	}
	if retry { // it has brought its credit before
		return true
	}
	if a.paidTo == nil {
		a.paidTo = map[record.Writer]time.Duration{}
	}
	a.paidTo[from], a.ordinary, a.came = paidTo, a.ordinary+size*5/4, a.came+float64(size)
	return true
}

// Nodes is how many have lately made ordinary writes through the keeper, or 1.
func (a *Account) Nodes() int { return min(max(len(a.paidTo), 1), math.MaxUint8) }

// Fill comes before a round of spending.
func (a *Account) Fill(now time.Duration) {
	if now/time.Second != a.filledAt/time.Second {
		maps.DeleteFunc(a.paidTo, func(_ record.Writer, to time.Duration) bool { return now-to > writerMemory })
	}
	elapsed := now - a.filledAt
	a.came *= max(1-elapsed.Seconds(), 0)
	first := max(2*a.came, firstRate)
	// Many keepers have a backlog at once, so one whose first rate is high tries more by smaller steps.
	switch doublings := elapsed.Seconds() / (2*tick + a.place.Radius).Seconds() * firstRate / first; {
	case a.place.OneSite:
		a.tried = unlimited
	case a.tried < first || a.tried == unlimited:
		a.tried = first
	case a.bulk.tokens < 0 && a.bulk.rate == a.tried:
		a.tried *= math.Exp2(min(doublings, 1))
	case a.bulk.tokens >= 0 && a.tried > first: // the links may have changed by the time that it is next needed
		a.tried = max(a.tried*math.Exp2(-doublings/16), first)
	}
	a.all.rate = max(float64(a.Nodes())*cmp.Or(a.granted.all, unlimited), leastRate)
	a.bulk.rate, a.filledAt = min(a.tried, cmp.Or(a.granted.bulk, unlimited)), now
	a.large.rate = cmp.Or(a.granted.large, unlimited)
	for _, b := range [...]*bucket{&a.all, &a.bulk, &a.large} {
		b.fill(min(elapsed, 2*tick))
	}
}

// Usual is the keeper's ordinary bytes a second, or what any link is presumed to carry if that is more.
func (a *Account) Usual() float64 { return max(a.came, firstRate) }

// Queued reports that a queue on the way to the host limits all writes.
func (a *Account) Queued() bool { return a.all.rate != unlimited }

// Granted is the rate that the island's queues leave to this keeper, in bytes a second. It is infinite while none is full.
func (a *Account) Granted() float64 {
	return min(a.all.rate, a.came+min(cmp.Or(a.granted.bulk, unlimited), a.large.rate))
}

// Save comes after a round of spending.
func (a *Account) Save() { a.ordinary = min(a.ordinary, savedBytes) }

// Wait is the time until there is credit for a request. One that yields must not make even a short queue.
func (a *Account) Wait(size int, ordinary, yields bool) time.Duration {
	if a.overdraws(size) {
		return 0
	}
	if ordinary && size <= a.ordinary {
		return a.all.wait(size)
	}
	if yields {
		return max(a.all.wait(size), a.bulk.wait(size), a.large.wait(size))
	}
	return max(a.all.wait(size), a.bulk.wait(size))
}

// Spend pays for a request that has taken so many bytes in the end, and reports whether it went as bulk work.
func (a *Account) Spend(size, bytes int, ordinary, large bool) (bulk bool) {
	if a.overdraws(size) {
		a.Overdraft -= size
		return false
	}
	if a.all.take(bytes); ordinary && size <= a.ordinary {
		a.ordinary -= size
		return false
	}
	if a.bulk.take(bytes); large && a.large.wait(size) == 0 {
		a.large.take(bytes)
	}
	return true
}

func (a *Account) overdraws(size int) bool { return a.Overdraft > 0 && size > BulkBytes }
