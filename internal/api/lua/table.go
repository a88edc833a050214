package lua

// A table lists its keys in the order in which they came, so that a run can be replayed.
type table struct {
	array    []value // of the keys from 1. The last is not nil
	fields   []field // a removed one stays, with no value
	places   map[value]int
	meta     *table
	readOnly bool
}

type field struct{ key, value value }

const (
	fewFields = 8 // are searched with no map
	// What each takes in memory, with the copies that growing leaves behind.
	tableSteps, elementSteps, fieldSteps = 6, 4, 16
)

func (m *machine) newTable(array ...value) *table {
	m.spend(tableSteps + len(array))
	t := &table{array: array}
	t.trim()
	return t
}

// tableWith has one field.
func (m *machine) tableWith(key string, v value) *table {
	t := m.newTable()
	m.set(t, key, v)
	return t
}

func (t *table) trim() {
	for len(t.array) > 0 && t.array[len(t.array)-1] == nil {
		t.array = t.array[:len(t.array)-1]
	}
}

// position is 0 unless key could be in an array.
func position(key value) int {
	if n, ok := key.(float64); ok && n >= 1 && n < 1<<31 && n == float64(int(n)) {
		return int(n)
	}
	return 0
}

// place is where key is among the fields, or -1.
func (m *machine) place(t *table, key value) int {
	if s, ok := key.(string); ok {
		m.spendBytes(len(s))
	}
	if t.places == nil {
		for i := range t.fields {
			if t.fields[i].key == key {
				return i
			}
		}
	} else if i, ok := t.places[key]; ok {
		return i
	}
	return -1
}

func (m *machine) get(t *table, key value) value {
	if i := position(key); i > 0 && i <= len(t.array) {
		return t.array[i-1]
	}
	if i := m.place(t, key); i >= 0 {
		return t.fields[i].value
	}
	return nil
}

const errReadOnly = "Attempt to modify a readonly table"

func (m *machine) mayChange(t *table) {
	if t.readOnly {
		panic(failure{errReadOnly})
	}
}

func (m *machine) set(t *table, key, v value) {
	m.mayChange(t)
	switch i := position(key); {
	case key == nil:
		m.fail("table index is nil")
	case isNaN(key):
		m.fail("table index is NaN")
	case i > 0 && i <= len(t.array):
		t.array[i-1] = v
		t.trim()
	case i == len(t.array)+1:
		for ; v != nil; v = m.takeField(t, float64(len(t.array)+1)) {
			m.spend(elementSteps)
			t.array = append(t.array, v)
		}
	default:
		m.setField(t, key, v)
	}
}

func (m *machine) takeField(t *table, key float64) (v value) {
	if len(t.fields) == 0 {
		return nil
	}
	if i := m.place(t, key); i >= 0 {
		v, t.fields[i] = t.fields[i].value, field{}
		delete(t.places, key)
	}
	return v
}

func (m *machine) setField(t *table, key, v value) {
	if i := m.place(t, key); i >= 0 {
		t.fields[i].value = v
		return
	} else if v == nil {
		return
	}
	m.spend(fieldSteps)
	if t.fields = append(t.fields, field{key, v}); t.places != nil {
		t.places[key] = len(t.fields) - 1
	} else if len(t.fields) > fewFields {
		t.places = map[value]int{}
		for i, f := range t.fields {
			t.places[f.key] = i
		}
	}
}

// next gives the key after one and its value, or only nil.
func (m *machine) next(t *table, key value) []value {
	from := position(key)
	if key != nil && (from == 0 || from > len(t.array)) {
		i := m.place(t, key)
		if i < 0 && from == 0 { // any other has been cut off the array's end
			m.fail("invalid key to 'next'")
		}
		from = len(t.array) + i + 1
	}
	for i := from; i < len(t.array)+len(t.fields); i++ {
		if m.spend(1); i < len(t.array) && t.array[i] != nil {
			return list(float64(i+1), t.array[i])
		} else if at := i - len(t.array); at >= 0 && t.fields[at].value != nil {
			return list(t.fields[at].key, t.fields[at].value)
		}
	}
	return list(nil)
}
