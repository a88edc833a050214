package store

const listPage = 4096

// A list is a slice that grows without ever copying more than one page.
type list[T any] struct {
	pages [][]T
	len   int
}

func (l *list[T]) at(i int) *T { return &l.pages[uint(i)/listPage][uint(i)%listPage] }

// add appends item and returns its index.
func (l *list[T]) add(item T) int {
	switch {
	case l.len == 0:
		l.pages = make([][]T, 1) // the first page starts small
	case l.len%listPage == 0:
		l.pages = append(l.pages, make([]T, 0, listPage))
	}
	last := &l.pages[len(l.pages)-1]
	*last = append(*last, item)
	l.len++
	return l.len - 1
}
