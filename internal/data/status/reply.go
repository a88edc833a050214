package status

import (
	"encoding/json"
	"fmt"
)

// FromReply reads what a client got for ATOLL.MESH.
func FromReply(reply any, failure error) (s *Status, err error) {
	if failure != nil {
		return nil, failure
	}
	err = json.Unmarshal(fmt.Append(nil, reply), &s)
	return s, err
}
