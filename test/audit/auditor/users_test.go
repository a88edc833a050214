package auditor

import "time"

// addUser gives a sound record a user that is granted twice and revoked, and a file that is carried to node c.
func addUser(r *record, named ops) {
	at := func(name string, start time.Duration, node int, cmd, status string) *op {
		named[name] = &op{Cmd: cmd, Node: node, Start: start * sec, End: start*sec + sec/10, Status: status}
		return named[name]
	}
	r.Accounts = []*account{{
		Grant: at("grant", 6, 0, "acl", ok), Regrant: at("regrant", 10, 2, "acl", ok), Revoke: at("revoke", 11, 0, "acl", ok),
		Visits: []*op{at("visit", 9, 1, "visit", ok), at("held", 14, 1, "visit", lost), at("last visit", 30, 1, "visit", denied)},
		Pries:  []*op{at("pry", 9, 1, "forbidden", "NOPERM"), at("list", 9, 1, "filtered", ok)},
	}}
	r.Errands = []errand{{at("out", 21, 0, "carry", ok), at("in", 22, 2, "carry", ok)}}
}

func move(o *op, start time.Duration) { o.Start, o.End = start*sec, start*sec+sec/10 }

var userDamage = []damage{
	{"revoke", "a connection still reads", func(_ *record, o ops) { o["held"].Status = ok }},
	{"revoke", "a connection stays open", func(_ *record, o ops) { o["held"].Status = "NOPERM" }},
	{"revoke", "a later grant across a split wins", func(_ *record, o ops) {
		move(o["revoke"], 23)
		move(o["regrant"], 24)
		o["last visit"].Status = ok
	}},
	{"rights", "a grant is lost", func(_ *record, o ops) { o["visit"].Status = denied }},
	{"rights", "reads another key", func(_ *record, o ops) { o["pry"].Status = ok }},
	{"rights", "lists another key", func(_ *record, o ops) { o["list"].List = []string{"reg:1", "swap:0"} }},
	{"carry", "fails", func(_ *record, o ops) { o["in"].Status = lost }},
	{"carry", "brings too little", func(_ *record, o ops) {
		o["lone read"].Status, o["lone read"].Value, o["lone read"].Version = ok, "x", "1"
	}},
}
