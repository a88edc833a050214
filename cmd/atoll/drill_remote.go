package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"atoll/cmd/atoll/settings"
	"atoll/test/drill"
	"atoll/test/drill/layout"
	"atoll/test/drill/scenario"
)

// remoteFlags name a mesh that runs on other machines.
type remoteFlags struct{ nodesFile, passwordFile string }

func (f *remoteFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.nodesFile, "nodes", "nodes.json", "`file` that lists the nodes, from \"atoll layout\"")
	addPasswordFlag(cmd.Flags(), &f.passwordFile)
}

func (f *remoteFlags) open(cmd *cobra.Command, name string) (r drill.Remote, err error) {
	r.Progress = cmd.ErrOrStderr()
	if r.Scenario, err = scenario.Load(name); err != nil {
		return r, err
	}
	data, err := os.ReadFile(f.nodesFile)
	if err == nil {
		err = json.Unmarshal(data, &r.Nodes)
	}
	if err != nil {
		return r, fmt.Errorf("read the list of nodes: %w", err)
	}
	password, err := settings.ReadSecret(f.passwordFile, passwordVariable, func(string) {}) // the nodes warn of its mode
	r.Password = string(password)
	return r, err
}

func newPreloadCommand() *cobra.Command {
	var flags remoteFlags
	cmd := &cobra.Command{
		Use:   "preload SCENARIO",
		Short: "Write a scenario's keys to a new mesh on real machines",
		Long:  `Waits for the nodes to form one mesh, and writes every key. Run it once, before "atoll load".`,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			remote, err := flags.open(cmd, args[0])
			if err != nil {
				return err
			}
			return remote.Preload(cmd.Context())
		},
	}
	flags.add(cmd)
	return cmd
}

func newLoadCommand() *cobra.Command {
	var flags remoteFlags
	var names []string
	var startAt, out string
	cmd := &cobra.Command{
		Use:   "load SCENARIO --site NAMES --start-at UNIXTIME --out FILE",
		Short: "Play some sites' clients against real machines, and record it",
		Long: `Plays the clients of some sites for the scenario's duration, reads what their
nodes then hold, and writes a record for "atoll check". It applies no faults.

Give every site to exactly one generator, and all generators the same start.
Run them on machines that no fault will stop or cut off from their nodes.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			remote, err := flags.open(cmd, args[0])
			if err != nil {
				return err
			}
			start, err := drill.ParseUnixTime(startAt)
			if err != nil {
				return fmt.Errorf("--start-at: %w", err)
			}
			if len(names) == 0 {
				for _, site := range remote.Scenario.Sites {
					names = append(names, site.Name)
				}
			}
			home, err := layout.Select(remote.Nodes, names...)
			if err != nil {
				return err
			}
			return runLoad(cmd, remote, home, start, out)
		},
	}
	flags.add(cmd)
	cmd.Flags().StringSliceVar(&names, "site", nil, "`names` of the sites, nodes or machines whose clients to play (default: all)")
	cmd.Flags().StringVar(&startAt, "start-at", "", "time 0, in Unix `seconds`")
	cmd.Flags().StringVar(&out, "out", "", "`file` for the record")
	cmd.MarkFlagRequired("start-at")
	cmd.MarkFlagRequired("out")
	return cmd
}

func runLoad(cmd *cobra.Command, remote drill.Remote, home []int, start time.Time, out string) error {
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A bad path fails now, and the record has its name only once it is whole.
	file, err := os.Create(out + ".part")
	if err != nil {
		return err
	}
	record, err := remote.Load(ctx, home, start)
	if err == nil {
		err = record.Write(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), out)
}

func newCheckCommand() *cobra.Command {
	var outside drill.Outside
	var faultsFile, reportFile string
	cmd := &cobra.Command{
		Use:   "check RECORD...",
		Short: "Check every promise in the records of a drill on real machines",
		Long: `Checks the records from every "atoll load" of one run, and prints a drill's
report. Exits 0 only if no promise was broken.

Each line of the faults file is a Unix time, or two between which the fault took
hold, and an event. A site or a machine stands for all its nodes:

  1800000030.25 {do: split, sides: [[base, camp], [rest]]}
  1800000065.10..1800000065.60 {do: kill, node: pier}`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if outside.Skew < 0 || outside.Skew > time.Second {
				return errors.New("--skew must be from 0 to 1s")
			}
			if faultsFile != "" {
				text, err := os.ReadFile(faultsFile)
				if err != nil {
					return err
				}
				outside.Faults = string(text)
			}
			records, err := readRecords(args)
			if err != nil {
				return err
			}
			result, err := drill.Judge(records, outside)
			if err != nil {
				return err
			}
			return deliverReport(cmd, result, reportFile)
		},
	}
	cmd.Flags().StringVar(&faultsFile, "faults", "", "`file` of the faults that were applied, with their times")
	cmd.Flags().DurationVar(&outside.Skew, "skew", 100*time.Millisecond, "the most that a generator's clock differs from the one that timed the faults")
	// Lets the checker judge link and swap events; that gain was not measured. Off, since real machines usually all reach
	// each other. Give it when the network was built with the scenario's links. No journal entry covers the flag;
	// journal/decisions/drilling-caches.md covers such drills.
	cmd.Flags().BoolVar(&outside.OwnLinks, "own-links", false, "sites reach each other only by the scenario's links (default: all directly)")
	cmd.Flags().StringVar(&reportFile, "report", "", "also write the report to this `file`, as JSON")
	return cmd
}

func readRecords(paths []string) ([]*drill.Record, error) {
	records := make([]*drill.Record, len(paths))
	var group errgroup.Group
	group.SetLimit(4) // each takes its unpacked size again while it is read
	for i, path := range paths {
		group.Go(func() error {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			if records[i], err = drill.ReadRecord(file); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	return records, group.Wait()
}
