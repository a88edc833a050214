package main

import (
	"testing"

	"github.com/gomodule/redigo/redis"

	"atoll/test/drill/meshtest"
)

func TestAnImportThatLacksARightSaysWhoCanFinishIt(t *testing.T) {
	addr := meshtest.Start(t).Addr("base-0")
	admin, err := redis.Dial("tcp", addr)
	meshtest.Must(t, err)
	defer admin.Close()
	_, err = admin.Do("ACL", "SETUSER", "display", "on", "nopass", "~*", "+@read")
	meshtest.Must(t, err)
	user{t, addr}.expectFailure("as a user with that right", "import", fileWith(t, "beds.csv", "key,value\nbeds,1\n"), "--user", "display")
}
