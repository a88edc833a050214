package store

const listPage = 4096

// A list is a slice that grows without ever copying more than one page.
type list[T any] struct {
	pages    [][]T
	len      int
	released int // pages
}

func (l *list[T]) at(i int) *T { return &l.pages[uint(i)/listPage][uint(i)%listPage] }

// release gives back the page of an item, if it is a full one. None of its items may be used before restore.
func (l *list[T]) release(i int) {
	if page := &l.pages[i/listPage]; len(*page) == listPage {
		*page, l.released = nil, l.released+1
	}
}

func (l *list[T]) restore(i int) {
	if page := &l.pages[i/listPage]; *page == nil {
		*page, l.released = make([]T, listPage), l.released-1
	}
}

// kept is how many items take memory.
func (l *list[T]) kept() int { return l.len - l.released*listPage }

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
