package server

import (
	"strings"

	"atoll/internal/data/record"
)

const (
	eventsSetting = "notify-keyspace-events"
	// allTypes is what A stands for. Only g, $, l, h, s, z, t and x ever occur here.
	allTypes = "g$lshzxetd"
)

// classes are the letters of the setting, with A spelled out.
type classes string

func (s *Server) eventClasses() classes {
	if set := s.classes.Load(); set != nil {
		return *set
	}
	return allTypes + "KE"
}

func (c classes) allow(event record.Event, channel byte) bool {
	class := "ghsztl"[event.Type()]
	switch event {
	case record.WasSet, record.WasIncremented:
		class = '$'
	case record.WasExpired:
		class = 'x'
	case record.StreamTended, record.GroupUsed:
		return false
	}
	return strings.IndexByte(string(c), class) >= 0 && strings.IndexByte(string(c), channel) >= 0
}

func (c classes) String() string { return strings.Replace(string(c), allTypes, "A", 1) }

// configSet takes one of the settings that apps can change.
func (c *conn) configSet(args [][]byte) {
	if len(args) == 4 && named(args[2], slowSetting, slowLengthSetting) {
		c.setSlowLog(args[2], args[3])
		return
	}
	if len(args) != 4 || !named(args[2], eventsSetting) {
		c.out.Error("ERR CONFIG SET can change only " + eventsSetting + ", " + slowSetting + " or " + slowLengthSetting + ", one at a time")
		return
	}
	given := strings.ReplaceAll(string(args[3]), "A", allTypes)
	if strings.Trim(given, allTypes+"KE") != "" {
		c.out.Error("ERR CONFIG SET failed (possibly related to argument '" + eventsSetting + "') - Invalid event class character. Use 'A" + allTypes + "KE'.")
		return
	}
	var set classes
	for _, class := range allTypes + "KE" {
		if strings.ContainsRune(given, class) {
			set += classes(class)
		}
	}
	c.server.classes.Store(&set)
	c.out.Status("OK")
}
