// Audit tests Atoll's documented promises from the outside, under load and faults.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"atoll/test/audit/auditor"
)

func main() {
	binary := flag.String("atoll", "", "the binary to test (default: build ./cmd/atoll)")
	seeds := flag.String("seeds", "1,2,3", "seeds, separated by commas")
	roles := flag.String("roles", "auto,keeper", "values for --role, separated by commas")
	plays := flag.String("plays", strings.Join(auditor.Plays, ","), "which sets of faults to play, separated by commas")
	dir := flag.String("dir", "", "where to keep records and logs (default: a new temporary folder)")
	atOnce := flag.Int("parallel", 6, "how many meshes to run at once; each needs about three cores")
	nodes := flag.String("nodes", "", "only record, from the running mesh in this nodes.json; its password is $ATOLL_PASSWORD")
	length := flag.Duration("for", 150*time.Second, "with -nodes: how long the load runs")
	recheck := flag.String("recheck", "", "check this record.json, and run nothing")
	faults := flag.String("faults", "", "with -recheck: the file of faults that struck a run made with -nodes")
	skew := flag.Duration("skew", 100*time.Millisecond, "with -faults: the most that its clock differs from the record's")
	flag.Parse()

	held := true
	var err error
	switch {
	case flag.NArg() > 0:
		err = fmt.Errorf("unexpected argument %q", flag.Arg(0))
	case *recheck != "":
		held, err = auditor.CheckFile(*recheck, *faults, *skew)
	case *faults != "":
		err = errors.New("-faults goes with -recheck")
	case *nodes != "":
		err = auditor.RecordRemote(*nodes, os.Getenv("ATOLL_PASSWORD"), *dir, *length)
	default:
		held, err = auditor.RunAll(*binary, *dir, strings.Split(*plays, ","), strings.Split(*seeds, ","), strings.Split(*roles, ","), max(1, *atOnce))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(2)
	}
	if !held {
		os.Exit(1)
	}
}
