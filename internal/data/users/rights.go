package users

import (
	"atoll/internal/data/glob"
	"atoll/internal/data/wire"
)

// AppendRights appends u's name, its keys, and which of some commands it may run.
// A script takes them to the host, which may have yet to hear of the user's last change.
func (u *User) AppendRights(b []byte, commands []string) []byte {
	var granted, denied []string
	for _, name := range commands {
		if u.MayRun(name) {
			granted = append(granted, name)
		} else {
			denied = append(denied, name)
		}
	}
	listed, allBut := granted, len(denied) < len(granted)
	if allBut {
		listed = denied
	}
	b = wire.AppendBool(wire.AppendBytes(b, u.Name), allBut)
	for _, list := range [][]string{u.Reads, u.Writes, listed} {
		b = wire.AppendList(b, list, func(item string, b []byte) []byte { return wire.AppendBytes(b, item) })
	}
	return b
}

// ReadRights gives a user with only what AppendRights wrote.
func ReadRights(r *wire.Reader) *User {
	texts := func() []string { return wire.ReadList(r, (*wire.Reader).Text) }
	u := &User{Name: r.Text(), allBut: r.Bool(), Reads: texts(), Writes: texts(), commands: map[string]bool{}}
	for _, name := range texts() {
		u.commands[name] = true
	}
	u.Readable, u.Writable = glob.NewSet(u.Reads...), glob.NewSet(u.Writes...)
	return u
}
