package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"atoll/test/drill/mesh"
)

func newFaultCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "fault EVENT",
		Short: `Apply one event to the mesh that "atoll up" runs`,
		Long: `Applies one event, written as in a scenario file, and returns once it is in force.
It prints the event, with host, standby and last replaced by node IDs.`,
		Example: `  atoll fault '{do: split, sides: [[base], [rest]]}'
  atoll fault '{do: heal}'
  atoll fault '{do: link, name: base-camp-radio, loss: 0.1}'
  atoll fault '{do: swap, from: base-camp-radio, to: base-camp-tunnel, gap: 200ms}'
  atoll fault '{do: readdress, node: camp-1}'
  atoll fault '{do: kill, node: host}'
  atoll fault '{do: start, node: last, disk: empty}'
  atoll fault '{do: pause, node: standby, for: 6s}'
  atoll fault '{do: clock, node: pier-0, offset: -90s}'`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			applied, err := mesh.Fault(cmd.Context(), dir, args[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), applied)
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", defaultMeshDir, `the folder that was given to "atoll up"`)
	return cmd
}
