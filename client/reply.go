package client

// as gives a reply the type that its command promises.
func as[T any](reply any, err error) (T, error) {
	value, ok := reply.(T)
	if err == nil && !ok {
		err = errUnexpected(reply)
	}
	return value, err
}

// applied reads the reply to a conditional write.
func applied(reply any, err error) (bool, error) { return reply != nil && reply != int64(0), err }

// fields is a map reply. A field that is nil reads as the zero value.
type fields []any

func asFields(reply any, err error) (fields, error) { return as[[]any](reply, err) }

func field[T any](f fields, name string) (value T, ok bool) {
	for i := 0; i+1 < len(f) && !ok; i += 2 {
		if f[i] == name {
			value, ok = f[i+1].(T)
		}
	}
	return value, ok
}

func (f fields) text(name string) string {
	text, _ := field[string](f, name)
	return text
}

func (f fields) number(name string) int {
	number, _ := field[int64](f, name)
	return int(number)
}

// exists reports whether the key that f describes has a value, or members.
func (f fields) exists() bool {
	_, valued := field[string](f, "value")
	return valued || f.text("type") != ""
}

func asStrings(reply any, err error) ([]string, error) {
	list, err := as[[]any](reply, err)
	texts := make([]string, len(list))
	for i, item := range list {
		texts[i], err = as[string](item, err)
	}
	return texts, err
}

func withArgs(name string, args []string) []any {
	command := append(make([]any, 0, 1+len(args)), name)
	for _, arg := range args {
		command = append(command, arg)
	}
	return command
}
