package collection

import (
	"slices"

	"github.com/tidwall/btree"

	"atoll/internal/data/frontier"
)

// lives counts the members of an index by the births of their cells. As a rule all have the same one, and so take no memory here.
type lives struct {
	usual    frontier.Dot
	ofUsual  int
	others   btree.Map[string, []frontier.Dot] // by name
	ofOthers lifeCounts
}

type lifeCount struct {
	birth   frontier.Dot
	members int
}

const livesBytes = 112

// add takes no births for the usual one.
func (l *lives) add(name []byte, births []frontier.Dot) {
	if len(births) == 1 && l.ofUsual == 0 {
		l.usual = births[0]
	}
	if len(births) == 0 || len(births) == 1 && births[0] == l.usual {
		l.ofUsual++
		return
	}
	l.others.Set(string(name), slices.Clone(births))
	l.ofOthers.add(births, 1)
}

func (l *lives) remove(name []byte) {
	if l.others.Len() > 0 {
		if births, had := l.others.Delete(string(name)); had {
			l.ofOthers.add(births, -1)
			return
		}
	}
	l.ofUsual--
}

type lifeCounts []lifeCount

func (l *lifeCounts) add(births []frontier.Dot, by int) {
	for _, birth := range births {
		i := slices.IndexFunc(*l, func(c lifeCount) bool { return c.birth == birth })
		if i < 0 {
			i, *l = len(*l), append(*l, lifeCount{birth: birth})
		}
		if (*l)[i].members += by; (*l)[i].members == 0 {
			*l = slices.Delete(*l, i, i+1)
		}
	}
}

func (l *lives) clone() *lives {
	if l == nil {
		return nil
	}
	return &lives{l.usual, l.ofUsual, *l.others.Copy(), slices.Clone(l.ofOthers)}
}

func (l *lives) bytes() int64 {
	if l == nil {
		return 0
	}
	return livesBytes + 2*entryBytes*int64(l.others.Len())
}

// Lives gives the births of the members that have come by Follow.
func (x *Index) Lives() []frontier.Dot { return x.appendLives(make([]frontier.Dot, 0, 1)) } // inlined, it allocates nothing

func (x *Index) appendLives(births []frontier.Dot) []frontier.Dot {
	if x.lives == nil {
		return nil
	}
	if x.lives.ofUsual > 0 {
		births = append(births, x.lives.usual)
	}
	for _, c := range x.lives.ofOthers {
		if !slices.Contains(births, c.birth) {
			births = append(births, c.birth)
		}
	}
	return births
}

// OnlyOf reports whether every member has just these births.
func (x *Index) OnlyOf(births []frontier.Dot) bool {
	return x.lives != nil && x.lives.others.Len() == 0 && len(births) == 1 && births[0] == x.lives.usual
}
