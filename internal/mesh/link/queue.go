package link

// A queue is a first-in, first-out ring that grows as needed. Its users bound it.
type queue[T any] struct {
	items      []T // the length is a power of two
	head, size int
}

func (q *queue[T]) len() int { return q.size }

// at returns the i-th oldest item. The pointer is good until the next push.
func (q *queue[T]) at(i int) *T { return &q.items[(q.head+i)&(len(q.items)-1)] }

func (q *queue[T]) push(item T) {
	if q.size == len(q.items) {
		grown := make([]T, max(4, 2*q.size))
		for i := range q.size {
			grown[i] = *q.at(i)
		}
		q.items, q.head = grown, 0
	}
	q.size++
	*q.at(q.size - 1) = item
}

func (q *queue[T]) pop() T {
	var zero T
	item := *q.at(0)
	*q.at(0) = zero
	q.head, q.size = (q.head+1)&(len(q.items)-1), q.size-1
	return item
}
