package web

import (
	"net/http"
	"strconv"

	"atoll/internal/api/sheet"
)

// An item of a list has its index for a name.

var errNoItem = &problem{status: http.StatusNotFound, Code: "NOT_FOUND", Message: "the list is empty"}

func listItems(s *session, key string, e *entry) error {
	first, err := firstIndex(s, e)
	if err != nil {
		return err
	}
	for count := int64(entriesPerPage); ; count /= 2 {
		items, err := s.Items(s.r.Context(), key, first, first+count) // one more tells whether there is a next page
		if tooLarge(err) && count > 1 {
			continue
		}
		if int64(len(items)) > count {
			items, e.Cursor = items[:count], strconv.FormatInt(first+count, 10)
		}
		for i, item := range items {
			e.Members = append(e.Members, memberOf(sheet.Member{Type: "list", Name: strconv.FormatInt(first+int64(i), 10)}, item))
		}
		return err
	}
}

func popItem(s *session, key string, command string) error {
	reply, err := s.write(command, key)
	if err != nil {
		return err
	} else if reply == nil {
		return errNoItem
	}
	item, _ := reply.(string)
	return s.reply(sheet.PairOf(key, item, true))
}
