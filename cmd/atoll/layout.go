package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"atoll/test/drill/layout"
	"atoll/test/drill/scenario"
)

func newLayoutCommand() *cobra.Command {
	l := layout.Layout{Binary: os.Args[0]}
	var start []string
	var found bool
	cmd := &cobra.Command{
		Use:   "layout SCENARIO --hosts NAMES",
		Short: "Place a scenario's nodes on real machines, for a drill",
		Long: `Prints nodes.json for a scenario on the given machines. With --start it prints
the shell lines that start some of those nodes. It runs nothing itself.`,
		Example: "  atoll layout district --hosts a,b,c > nodes.json\n  atoll layout district --hosts a,b,c --start a --found | sh",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if l.Scenario, err = scenario.Load(args[0]); err != nil {
				return err
			}
			if err := l.Check(); err != nil {
				return err
			}
			if len(start) == 0 && found {
				return errors.New("--found needs --start")
			}
			if len(start) == 0 {
				out := json.NewEncoder(cmd.OutOrStdout())
				out.SetIndent("", "  ")
				return out.Encode(l.Nodes())
			}
			chosen, err := layout.Select(l.Nodes(), start...)
			if err == nil {
				_, err = fmt.Fprint(cmd.OutOrStdout(), l.Script(chosen, found))
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&l.Hosts, "hosts", nil, "the machines' `names` or addresses; the sites take them in turn")
	flags.StringSliceVar(&start, "start", nil, "print the lines that start the nodes with these `names`, or those of these sites or machines")
	// Saves founding the mesh by hand; that gain was not measured. Off, since a mesh is founded only once. Give it at the
	// first start. No journal entry covers it.
	flags.BoolVar(&found, "found", false, "with --start: also found the mesh, if the top-ranked node is among them")
	flags.StringVar(&l.Dir, "dir", "atoll-nodes", "`folder` for the nodes' data and logs")
	flags.StringVar(&l.SecretFile, "secret-file", "mesh.secret", "`file` that holds the mesh's secret on each machine")
	flags.StringVar(&l.PasswordFile, "password-file", "app.password", "`file` that holds the apps' password on each machine")
	flags.IntVar(&l.Port, "port", 7400, "the first `port`; each node takes three")
	flags.StringVar(&l.Bind, "bind", "", "`address` to listen on (default: all)")
	addRoleFlag(cmd, &l.Role)
	return cmd
}
