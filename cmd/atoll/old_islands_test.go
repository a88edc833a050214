package main

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

// oldIslands are the folders of two islands that an earlier release left unmerged. testdata/islands/README.md says what they hold.
type oldIslands struct {
	t    *testing.T
	path string

	Token                string
	Versions             map[string]string // in the north
	North, South, Merged []oldReply
}

// An oldReply is a command, and what the earlier release answered.
type oldReply [2]any

func forEachOldRelease(t *testing.T, releases string, test func(o *oldIslands)) {
	for release := range strings.FieldsSeq(releases) {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			o := &oldIslands{t: t, path: "testdata/islands/" + release + "/"}
			text, err := os.ReadFile(o.path + "replies.json")
			meshtest.Must(t, err)
			meshtest.Must(t, json.Unmarshal(text, o))
			test(o)
		})
	}
}

// secretFile is a copy that only its owner can read.
func (o *oldIslands) secretFile() string {
	secret, err := os.ReadFile(o.path + "secret")
	meshtest.Must(o.t, err)
	return fileWith(o.t, "secret", string(secret))
}

func (o *oldIslands) serve(dir, id, ram string, more ...string) *servingNode {
	flags := []string{"--dir", dir, "--id", id, "--site", id[:1], "--ram-gib", ram, "--role", "keeper", "--secret-file", o.secretFile()}
	return serveNode(o.t, slices.Concat(flags, anyLoopbackPorts, more)...)
}

// island serves an old folder, and an empty one that must get all of it.
func (o *oldIslands) island(side string) (old, added *servingNode, dir string) {
	dir = o.t.TempDir()
	folder, err := zip.OpenReader(o.path + side + ".zip")
	meshtest.Must(o.t, err)
	defer folder.Close()
	meshtest.Must(o.t, os.CopyFS(dir, folder))
	// A copied folder may be an old one, so it serves only on an operator's word.
	meshtest.Must(o.t, prepareAtoll(o.t.Context(), io.Discard, "recover", "--dir", dir, "--id", side[:1]+"0", "--secret-file", o.secretFile())())
	old = o.serve(dir, side[:1]+"0", "32")
	added = o.serve(o.t.TempDir(), side[:1]+"-new", "1", "--seed", old.mesh)
	o.settle(old, added)
	return old, added, dir
}

// settle waits until the nodes are one island, and hold the same.
func (o *oldIslands) settle(nodes ...*servingNode) {
	o.t.Helper()
	meshtest.AwaitWithin(o.t, 30*time.Second, "the keepers to agree", func() bool {
		prints := map[string]bool{}
		for _, n := range nodes {
			info := n.InfoMap(o.t.Context(), "atoll").Val()["Atoll"]
			if info["atoll_members"] != fmt.Sprint(len(nodes)) || info["atoll_settled"] != "1" || !n.ready() {
				return false
			}
			prints[info["atoll_fingerprint"]] = true
		}
		return len(prints) == 1
	})
}

// expect allows some time, since a merge ends with the host's chores.
func (o *oldIslands) expect(replies []oldReply, leftOut []string, nodes ...*servingNode) {
	o.t.Helper()
	for _, n := range nodes {
		c := redis.NewClient(&redis.Options{Addr: n.Options().Addr, Protocol: 2})
		defer c.Close()
		var wrong []string
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			if wrong = o.differences(c, replies, leftOut); wrong == nil {
				break
			}
		}
		if wrong != nil {
			o.t.Fatal(strings.Join(wrong, "\n"))
		}
	}
}

// mergesOtherwise knows the answers that today's rules change, if their keys have not been written since their merge.
func mergesOtherwise(command []any, got, was string) bool {
	_, key, _ := strings.Cut(fmt.Sprint(command[len(command)-1]), ":")
	return key == "renewed-and-counted" && was == "4200000000" && got == "-1" || // a count that was begun apart keeps its own deadline
		key == "hash-renewed-and-new" && got == was+` ["n","2"]` // release 0.4.0 lost that field
}

func (o *oldIslands) differences(c *redis.Client, replies []oldReply, leftOut []string) (wrong []string) {
	for _, old := range replies {
		command := old[0].([]any)
		reply, err := c.Do(o.t.Context(), command...).Result()
		if err != nil && err != redis.Nil {
			reply = err.Error()
		}
		got, want := inOneOrder(command[0], reply, leftOut), inOneOrder(command[0], old[1], leftOut)
		if got != want && !mergesOtherwise(command, got, want) {
			wrong = append(wrong, fmt.Sprintf("%v gives %s, want %s", command, got, want))
		}
	}
	return wrong
}

// inOneOrder is the text of a reply, without some fields of its conflicts.
func inOneOrder(command, reply any, leftOut []string) string {
	text := func(v any) string {
		b, _ := json.Marshal(v)
		return string(b)
	}
	items, isList := reply.([]any)
	if !isList || command != "ATOLL.CONFLICTS" && command != "SMEMBERS" && command != "HGETALL" {
		return text(reply)
	}
	var parts []string
	for i, item := range items {
		if fields, isConflict := item.([]any); isConflict {
			item = slices.DeleteFunc(slices.Collect(slices.Chunk(fields, 2)), func(pair []any) bool { return slices.Contains(leftOut, pair[0].(string)) })
		} else if command == "HGETALL" {
			item = items[i&^1 : i&^1+2]
		}
		parts = append(parts, text(item))
	}
	slices.Sort(parts)
	return strings.Join(slices.Compact(parts), " ")
}

var anyVersion = []string{"version"}

func TestOldIslandsOpenWholeAndThenMerge(t *testing.T) {
	forEachOldRelease(t, "0.2.0 0.3.0 0.4.0 0.5.0", func(o *oldIslands) {
		ctx := o.t.Context()
		north, northNew, _ := o.island("north")
		south, southNew, southDir := o.island("south")
		o.expect(o.North, anyVersion, north, northNew)
		o.expect(o.South, anyVersion, south, southNew)

		session := northNew.Conn()
		defer session.Close()
		meshtest.Must(o.t, session.Do(ctx, "ATOLL.SESSION", o.Token).Err())
		for key, old := range o.Versions {
			reply, err := session.Do(ctx, "ATOLL.GET", key).Result()
			meshtest.Must(o.t, err)
			if version := reply.(map[any]any)["version"].(string); version < old {
				o.t.Errorf("the version of %s has fallen from %s to %s", key, old, version)
			}
		}

		south.stop()
		south = o.serve(southDir, "s0", "16", "--seed", north.mesh+","+southNew.mesh)
		o.settle(north, northNew, south, southNew)
		o.expect(o.Merged, anyVersion, north, northNew, south, southNew)
		if first, err := south.Do(ctx, "ATOLL.ONCE", "apart:once", "INCRBY", "apart:once", 5).Int(); first != 45 {
			o.t.Errorf("a repeat of an ID gives %d, %v", first, err)
		}
	})
}

func TestAFileThatAnEarlierReleaseCarriedOutMerges(t *testing.T) {
	forEachOldRelease(t, "0.4.0 0.5.0", func(o *oldIslands) {
		north, added, _ := o.island("north")
		user{o.t, north.Options().Addr}.run("carry", "in", o.path+"south.carried")
		o.settle(north, added)
		o.expect(o.Merged, anyVersion, north, added)
	})
}

func TestTheBackupOfOldIslandsRestoresWhole(t *testing.T) {
	forEachOldRelease(t, "0.2.0 0.3.0 0.4.0 0.5.0", func(o *oldIslands) {
		dir := o.t.TempDir()
		meshtest.Must(o.t, prepareAtoll(o.t.Context(), io.Discard, "init", "--dir", dir, "--id", "n0", "--secret-file", o.secretFile())())
		north := o.serve(dir, "n0", "32")
		south := o.serve(o.t.TempDir(), "s0", "16", "--seed", north.mesh)
		o.settle(north, south)
		user{o.t, north.Options().Addr}.run("restore", o.path+"merged.backup")
		o.expect(o.Merged, []string{"version", "node"}, north)
	})
}
