package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"atoll/internal/data/secret"
)

func newSecretCommand() *cobra.Command {
	var flags folderFlags
	var newMesh bool
	cmd := &cobra.Command{
		Use:   "new-secret",
		Short: "Print a new secret for this node's mesh",
		Long: `Prints a new random secret for the mesh that the present secret belongs to. It
changes nothing. To bring the new secret into use with no outage:

  1. Restart each node in turn with the new secret in --secret-file, and the
     present one in --old-secret-file.
  2. Once every node has done so, restart each again without the old one.

A secret that a person chose no longer starts a node. Run this once with it, and
start every node with the result. The mesh keeps its data. As the old secret, the
chosen one makes no link, but lets earlier tokens and carried files in.`,
		Example: "  (umask 077; atoll new-secret --secret-file mesh.secret > next.secret)",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if newMesh {
				return printLine(cmd, "%s", secret.First())
			}
			if _, err := flags.load(cmd); err != nil {
				return err
			}
			present, err := flags.anySecret(warnOfMode(cmd))
			if errors.Is(err, errNoSecret) {
				err = fmt.Errorf("%w in %s: give the present one with --secret-file", err, flags.dir)
			}
			if err != nil {
				return err
			}
			return printLine(cmd, "%s", secret.Next(present))
		},
	}
	flags.add(cmd.Flags())
	cmd.Flags().BoolVar(&newMesh, "new-mesh", false, `print a secret to found a mesh with, by "atoll init --secret-file"`)
	return cmd
}
