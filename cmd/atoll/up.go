package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"atoll/test/drill/mesh"
	"atoll/test/drill/scenario"
)

const defaultMeshDir = ".atoll"

func newUpCommand() *cobra.Command {
	opts := mesh.Options{Faults: true}
	cmd := &cobra.Command{
		Use:   "up [SCENARIO]",
		Short: "Run a mesh on this machine, over emulated links",
		Long: `Runs one node process for each node of a scenario, until Ctrl-C. The scenario's
load and events are ignored: bring your own clients, and use "atoll fault".

SCENARIO is a file, or one of: ` + strings.Join(scenario.Builtins(), ", ") + `. Without it,
you get nine nodes on three sites, the first of them on the Redis port.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeScenarios,
		RunE: func(cmd *cobra.Command, args []string) error {
			sc, err := scenario.Builtin("demo")
			if len(args) > 0 {
				sc, err = scenario.Load(args[0])
			}
			if err != nil {
				return err
			}
			opts.RedisPort, opts.Progress = len(args) == 0, cmd.OutOrStdout()
			return runUp(cmd, sc, opts)
		},
	}
	cmd.Flags().StringVar(&opts.Dir, "dir", defaultMeshDir, "folder for the nodes' data and logs; a second run keeps the data")
	// Takes the emulator's delay and processor time out of a measurement; that gain was not measured by itself. Off, since
	// links can then have no loss, delay or split. Give it to measure speed. journal/decisions/emulator.md has the emulator's costs.
	cmd.Flags().BoolVar(&opts.Direct, "direct", false, "connect the nodes without the emulator, for speed measurements")
	addRoleFlag(cmd, &opts.Role)
	return cmd
}

// meshRole is a role that every node of a mesh can have.
type meshRole string

func (r *meshRole) String() string { return string(*r) }
func (r *meshRole) Type() string   { return "role" }

func (r *meshRole) Set(text string) error {
	if text != "auto" && text != "keeper" {
		return errors.New("want auto or keeper")
	}
	*r = meshRole(text)
	return nil
}

func addRoleFlag(cmd *cobra.Command, role *string) {
	*role = "auto"
	cmd.Flags().Var((*meshRole)(role), "role", "every node's role: auto lets each site choose its keepers, and keeper makes all nodes keepers")
}

func runUp(cmd *cobra.Command, sc *scenario.Scenario, opts mesh.Options) error {
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	m, err := mesh.Start(ctx, sc, opts)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	printMesh(cmd.OutOrStdout(), m.Nodes(), opts.Dir)
	for n := 0; ; n++ {
		crash, ok := m.AwaitCrash(ctx, n)
		if !ok {
			break
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%v\nTo start it again: atoll fault --dir %s '{do: start, node: %s}'\n", crash, opts.Dir, crash.Node)
	}
	stop() // a second Ctrl-C ends this process, and with it the nodes
	fmt.Fprintln(cmd.OutOrStdout(), "Stopping the nodes")
	return m.Close()
}

// printMesh shows every node of a small mesh, and each site's first node of a large one.
func printMesh(out io.Writer, nodes []mesh.Node, dir string) {
	const mostRows = 16
	rows := nodes
	if len(nodes) > mostRows {
		rows = slices.CompactFunc(slices.Clone(nodes), func(a, b mesh.Node) bool { return a.Site == b.Site })
	}
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "\nNODE\tSITE\tRAM\tREDIS\tHTTP")
	for _, n := range rows {
		fmt.Fprintf(table, "%s\t%s\t%d GiB\t%s\thttp://%s\n", n.ID, n.Site, n.RAMGiB, n.RESP, n.HTTP)
	}
	table.Flush()
	_, port, _ := net.SplitHostPort(nodes[0].RESP)
	fmt.Fprintf(out, "\nAll %d nodes serve, and %s lists them. In another terminal, try:\n\n", len(nodes), filepath.Join(dir, "nodes.json"))
	fmt.Fprintf(out, "  redis-cli -p %s SET beds 12\n", port)
	fmt.Fprintf(out, "  atoll fault --dir %s '{do: kill, node: host}'\n", dir)
	fmt.Fprintf(out, "  atoll status --resp %s\n", nodes[len(nodes)-1].RESP)
	fmt.Fprintf(out, "\nThe dashboard is at http://%s/, and on every other node. Ctrl-C stops the mesh.\n", nodes[0].HTTP)
}
