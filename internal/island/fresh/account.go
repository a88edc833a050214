package fresh

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/view"
)

const (
	// AwaitAfter is how long a keeper may lack a merge's records before it says so, unless it is the host or has other news.
	AwaitAfter = time.Second
	// fewRecords are less than all keepers' adverts, which would only slow their merge further.
	fewRecords = 1024
	// AwaitFewAfter is AwaitAfter for a merge of fewRecords.
	AwaitFewAfter = 5 * time.Second
)

// An Account is a node's word for all that it holds: nothing but what Epoch's host has, what another island
// is handing over, and Beyond. It is part of the node's advert, so no node enters a view without it.
// It stands for as long as Epoch's epoch.Run lasts, so a side that returns costs the others no adverts.
// Most caches give the zero Account.
type Account struct {
	Epoch   epoch.Epoch // none until it has followed one
	Beyond  frontier.Frontier
	Behind  bool // its copy answers no read until a merge has brought more
	Alibi   Alibi
	Awaits  frontier.Frontier // a keeper lacks these records of earlier epochs, or did when its merge began
	Lost    frontier.Frontier // see losses
	Carried frontier.Frontier // see Carry

	reminders []reminder
}

// Encode returns the Account as an advert carries it.
func (a Account) Encode() []byte {
	if a.Epoch.None() && len(a.Beyond) == 0 {
		return nil
	}
	b := a.Beyond.Append(a.Epoch.Append(nil))
	if a.Behind || len(a.Alibi.Boots)+len(a.Awaits)+len(a.Lost)+len(a.Carried)+len(a.reminders) > 0 { // only in a merge or after a loss, so other adverts are spared the bytes
		b = a.Lost.Append(a.Awaits.Append(a.Alibi.append(wire.AppendBool(b, a.Behind))))
		b = a.Carried.Append(wire.AppendList(b, a.reminders, reminder.append))
	}
	return b
}

// readAccount takes one that it cannot read for that of an epoch which nobody knows.
func readAccount(m *view.Advert) Account {
	r := wire.NewReader(m.Account)
	a := Account{Epoch: epoch.Read(r), Beyond: frontier.Read(r)}
	if r.Len() > 0 {
		a.Behind, a.Alibi, a.Awaits, a.Lost = r.Bool(), readAlibi(r), frontier.Read(r), frontier.Read(r)
		a.reminders, a.Carried = wire.ReadList(r, readReminder), frontier.Read(r)
	}
	if r.Done() == nil {
		return a
	}
	return Account{Epoch: epoch.Epoch{Number: math.MaxUint64}}
}

// kept is Beyond, but for what a former standby is about to discard, when it follows o.
func (a Account) kept(o *epoch.Opening) frontier.Frontier {
	if o.Run().Has(a.Epoch) {
		return a.Beyond
	}
	return a.Beyond.Minus(epoch.DroppedSince(o.Dropped, a.Epoch))
}

// Behind reports whether a member's Account says so.
func Behind(m *view.Advert) bool { return readAccount(m).Behind }

// Followed is the epoch that a member's Account rests on.
func Followed(m *view.Advert) epoch.Epoch { return readAccount(m).Epoch }

// Awaited is what a member's Account says that it awaits.
func Awaited(m *view.Advert) frontier.Frontier { return readAccount(m).Awaits }

// accounts holds this node's Account, and those of the other members.
type accounts struct {
	own    Account
	others []posted
	past   []epoch.Run // that this node followed until they ended

	brought  frontier.Frontier // from across a real split, and not yet to the host when the epoch opened
	awaits   frontier.Frontier // what own is to say of that, once it has lasted
	lackedAt time.Duration     // when that began
}

type posted struct {
	Account
	by *view.Advert
}

func (c *accounts) setView(v *view.View) {
	known := c.others
	c.others = nil
	for _, m := range v.Core {
		if len(m.Account) == 0 || m == v.Self {
			continue
		}
		for len(known) > 0 && known[0].by != m && view.Outranks(known[0].by, m) { // both lists go by rank
			known = known[1:]
		}
		if len(known) > 0 && known[0].by == m {
			c.others = append(c.others, known[0])
		} else {
			c.others = append(c.others, posted{readAccount(m), m})
		}
	}
}

func (c *accounts) follow(o *epoch.Opening, last epoch.Run) {
	if o.Ends(last) {
		c.past = append(c.past[max(0, len(c.past)+1-epoch.MaxAncestors):], last)
	}
}

// knows reports whether this node has heard of all the records that an account of epoch e leaves out.
func (c *accounts) knows(e epoch.Epoch, followed epoch.Run) bool {
	return e.None() || followed.Has(e) || slices.ContainsFunc(c.past, func(r epoch.Run) bool { return r.Has(e) })
}

// strangers lists the members whose accounts rest on another epoch.
func (c *accounts) strangers(followed epoch.Run) (rivals []Rival) {
	for _, p := range c.others {
		if !c.knows(p.Epoch, followed) {
			rivals = append(rivals, Rival{Node: p.by.ID, Epoch: p.Epoch})
		}
	}
	return rivals
}

// complete reports whether the accounts name all that members have beyond the followed epoch's host.
func (c *accounts) complete(followed epoch.Run) bool {
	return !slices.ContainsFunc(c.others, func(p posted) bool { return !p.Epoch.None() && !followed.Has(p.Epoch) })
}

func (c *accounts) beyond() frontier.Frontier {
	all := c.own.Beyond
	for _, p := range c.others {
		all = all.Union(p.Beyond)
	}
	return all
}

// Awaiting gives the keepers that lack records of earlier epochs, with those that each lacked when its merge began.
// It may leave out other members than the host at first; see awaitsBriefly.
func (b *Barrier) Awaiting(yield func(node string, records frontier.Frontier) bool) {
	more := len(b.accounts.awaits) == 0 || yield(b.self, b.accounts.awaits)
	for i := range b.accounts.others {
		p := &b.accounts.others[i]
		more = more && (len(p.Awaits) == 0 || yield(p.by.ID, p.Awaits))
	}
}

// Account is this node's own.
func (b *Barrier) Account() Account { return b.accounts.own }

// Hold takes all that this node can hand on, and reports whether that changes its Account.
// A node that holds nothing gives one only if it must. Within a run an Account lists a record for
// as long as the node has it, so that adverts are few.
func (b *Barrier) Hold(now time.Duration, held frontier.Frontier, must, behind bool) bool {
	was, next := b.accounts.own, Account{}
	if must || len(held) > 0 {
		next = Account{b.opening.Epoch, b.unlisted(now, held), behind, b.witness.current(now), b.awaited(held), b.Lost(), b.carrying, b.dueReminders(now)}
	}
	if b.Orphaned(now) {
		next.Beyond = held
	}
	if len(b.accounts.awaits) == 0 {
		b.accounts.lackedAt = now
	}
	b.accounts.awaits = next.Awaits
	if next.Epoch == was.Epoch || !next.Epoch.None() && b.opening.Run().Has(was.Epoch) {
		listed := next.Beyond.Union(was.Beyond.Intersect(held))
		brief := len(was.Awaits) == 0 && b.awaitsBriefly(now)
		if slices.Equal(listed, was.Beyond) && next.Behind == was.Behind && slices.Equal(next.Alibi.Boots, was.Alibi.Boots) && (brief || slices.Equal(next.Awaits, was.Awaits)) &&
			slices.Equal(next.Lost, was.Lost) && slices.Equal(next.Carried, was.Carried) && slices.EqualFunc(next.reminders, was.reminders, reminder.equal) {
			return false
		}
		if next.Epoch == was.Epoch {
			next.Beyond = listed
		}
	}
	b.accounts.own = next
	b.hear(now)
	b.review(now, now)
	return true
}

// awaitsBriefly reports whether the island need not know yet that this node lacks a merge's records.
func (b *Barrier) awaitsBriefly(now time.Duration) bool {
	wait := AwaitAfter
	if b.accounts.awaits.Len() <= fewRecords {
		wait = AwaitFewAfter
	}
	return now-b.accounts.lackedAt < wait && !b.Carrying() && b.self != b.opening.Epoch.Host
}

// unlisted is the part of held that the host may lack, but for what a side is handing over after a real split.
// That side speaks for it: by its epoch until an opening names its holders, and then by their accounts, for as long as they are members.
func (b *Barrier) unlisted(now time.Duration, held frontier.Frontier) frontier.Frontier {
	records := held.Minus(b.proof.Holds).Minus(b.hostHad)
	if len(records) == 0 {
		return nil
	}
	if b.absent.rivalry && b.vouched && !b.doubts.ofRivals(now, &b.absent) && b.absent.view.Member(b.opening.Epoch.Host) != nil {
		records = records.Intersect(b.named)
	}
	var theirs, ours frontier.Frontier
	for id, has := range b.openingHolders {
		if id == b.self {
			ours = ours.Union(has)
		} else {
			theirs = theirs.Union(has)
		}
	}
	return records.Minus(theirs.Minus(ours).Intersect(b.accounts.brought))
}

// awaited changes only when a merge begins, grows or ends, so that adverts are few. Young records begin none.
func (b *Barrier) awaited(held frontier.Frontier) frontier.Frontier {
	lacks, was := b.Backlog(held), b.accounts.awaits
	if len(lacks) == 0 || b.absent.view.Self.Standing < view.Owing {
		return nil
	}
	if was.Covers(lacks.Intersect(b.due.Union(b.exempt))) {
		return was
	}
	return lacks
}

// Orphaned reports that the followed epoch has lost its host, and none has taken over as soon as a standby would.
// What the host had then says nothing of who has what, so the accounts list everything.
func (b *Barrier) Orphaned(now time.Duration) bool {
	return b.knownAt < now-longFreeze && !b.opening.Epoch.None() && b.absent.view.Member(b.opening.Epoch.Host) == nil
}

// hear names what the accounts list.
func (b *Barrier) hear(now time.Duration) {
	var ours, foreign, ofStrangers frontier.Frontier
	add := func(id string, beyond frontier.Frontier) {
		switch {
		case len(beyond) == 0:
		case b.absent.split(now, id):
			if foreign = foreign.Union(beyond); b.excuses.stranger(id) {
				ofStrangers = ofStrangers.Union(beyond)
			}
		case !b.absent.rivalry || b.absent.justBack(now, id): // or else it may have fetched the rival's records, which the merge will name
			ours = ours.Union(beyond)
		}
	}
	add(b.self, b.accounts.own.kept(b.opening))
	b.expectCarried(now, b.accounts.own.Carried)
	for _, p := range b.accounts.others {
		b.expectCarried(now, p.Carried)
		if slices.Contains(p.Alibi.Boots, b.absent.view.Self.Boot) {
			b.excuses.cleared = b.excuses.cleared.Union(p.Alibi.Records)
		}
		// Only the merge's opening tells whether a stranger's host was across the split too.
		if b.accounts.knows(p.Epoch, b.opening.Run()) || !b.absent.split(now, p.by.ID) {
			add(p.by.ID, p.kept(b.opening))
		}
	}
	own := b.opening.Own()
	b.noteStrays(now, ours)
	b.ends.explain(foreign)
	b.name(b.knownAt, ours.Intersect(own).Minus(b.named))
	b.name(never, ours.Minus(b.named))
	b.excuse(now, foreign.Minus(own), ofStrangers)
}
