package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
	"atoll/cmd/atoll/console"
	"atoll/internal/api/sheet"
)

// saveFlags are those of the commands that copy the mesh's keys to a file.
type saveFlags struct {
	prefix string
	force  bool
	asIs   bool
}

func (f *saveFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.prefix, "prefix", "", "take only the keys that start with this `text`")
	addForceFlag(cmd, &f.force)
	// Gives a site a backup in a split that has cut a merge short. Off, since the file then has a state that never existed.
	// Give it where such a backup is better than none, as in a scheduled job. See journal/bugs/backup-in-a-cut-merge.md.
	cmd.Flags().BoolVar(&f.asIs, "as-is", false, "save the keys even if a split has left only part of an MSET here")
}

func addForceFlag(cmd *cobra.Command, force *bool) {
	// Saves removing the old file first; that gain was not measured. Off, since that file may be the only backup. Give it
	// in a job that reuses one name. See journal/decisions/backups.md.
	cmd.Flags().BoolVar(force, "force", false, "replace FILE if it exists")
}

// A clockFlag is a bulk.Clock.
type clockFlag string

func (f *clockFlag) String() string { return string(*f) }
func (f *clockFlag) Type() string   { return "string" }

func (f *clockFlag) Set(name string) error {
	if right := bulk.Clock(name); right != bulk.MeshClock && right != bulk.WallClock {
		return errors.New("want wall or mesh")
	}
	*f = clockFlag(name)
	return nil
}

func addClockFlag(cmd *cobra.Command) *clockFlag {
	// Lets deadlines move between a file and a mesh whose clock is in doubt. Off, since no node can know which clock is right.
	// Give it when the command asks for it. See journal/bugs/backup-under-a-slow-clock-lost-keys.md.
	right := new(clockFlag)
	cmd.Flags().Var(right, "clock", "`which` is right for deadlines, if the clocks differ: wall or mesh")
	return right
}

// A filler reads the mesh's keys into a file.
type filler func(out io.Writer, progress func(int)) (bulk.Saved, error)

// save gives a new file, or standard output, what fill writes, once that is whole.
func (f *saveFlags) save(ctx context.Context, cmd *cobra.Command, c *client.Client, path string, fill filler) (saved bulk.Saved, err error) {
	err = bulk.Persist(func() error {
		if err := awaitWholeIsland(ctx, cmd, c, "another island's writes may be missing"); err != nil {
			return err
		}
		read := func(out io.Writer) (err error) {
			if saved, err = f.underBar(ctx, cmd, c, out, fill); err != nil {
				return err
			}
			return f.judge(cmd, saved)
		}
		if path == "-" { // a pipe cannot start again
			return bulk.WriteWhole(cmd.OutOrStdout(), read)
		}
		return bulk.WriteFile(path, f.force, read)
	})
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err) // which signal, if one ended it
	}
	return saved, err
}

func (f *saveFlags) underBar(ctx context.Context, cmd *cobra.Command, c *client.Client, out io.Writer, fill filler) (_ bulk.Saved, err error) {
	total := int64(-1)
	if f.prefix == "" {
		if total, err = c.Size(ctx); err != nil {
			return bulk.Saved{}, err
		}
	}
	bar := console.NewBar(cmd.ErrOrStderr(), "Reading", total, false)
	defer bar.Close()
	return fill(out, bar.Add)
}

// judge refuses a file that may have part of a write, unless the user has asked for that.
func (f *saveFlags) judge(cmd *cobra.Command, saved bulk.Saved) error {
	if saved.Partial == 0 {
		return nil
	}
	problem := fmt.Sprintf("this island has only part of a write of several keys, such as an MSET, in %s, starting with %q",
		console.Count(saved.Partial, "key"), saved.FirstPartial)
	if !f.asIs {
		return errors.New(problem + ": wait for the merge, set those keys again, or give --as-is to save them as they are")
	}
	cmd.PrintErrln("warning: " + problem)
	return nil
}

func newBackupCommand() *cobra.Command {
	var flags saveFlags
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save every value and conflict of a running mesh to a file",
		Long: `Saves the values, counters, conflict history and users that one node's island has.
Writes go on meanwhile, and the file has all keys as they were at one moment.
FILE appears only once it is whole. - is standard output.`,
		Args: cobra.ExactArgs(1),
	}
	flags.add(cmd)
	clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if args[0] == "-" && console.IsTerminal(cmd.OutOrStdout()) {
			return errors.New("a backup is not text: name a file, or use a pipe")
		}
		saved, err := flags.save(ctx, cmd, c, args[0], func(out io.Writer, progress func(int)) (bulk.Saved, error) {
			return bulk.Backup(ctx, c, flags.prefix, out, progress)
		})
		if err == nil && saved.LacksKeys {
			cmd.PrintErrln("warning: the backup has only the keys that this user may read")
		}
		if err == nil && saved.LacksUsers {
			cmd.PrintErrln("warning: the backup has no users, since this one may not run ACL LIST")
		}
		if err == nil {
			cmd.PrintErrf("Backed up %s and %s.\n", console.Count(saved.Keys, "key"), console.Count(saved.Conflicts, "conflict"))
		}
		return err
	})
	return cmd
}

func newExportCommand() *cobra.Command {
	var flags saveFlags
	cmd := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write keys and values as CSV or JSON Lines",
		Long: `Writes keys and values in the order of the keys, to FILE or standard output.
All are as they were at one moment, and "atoll import" reads them back exactly.

In CSV, a cell that a spreadsheet would run as a formula, or rewrite as a number or
a date, gets a leading apostrophe, and binary data is in base64. A third column says so.`,
		Example: "  atoll export beds.csv --prefix beds:\n  atoll export --format jsonl | jq .value",
		Args:    cobra.MaximumNArgs(1),
	}
	flags.add(cmd)
	clock := addClockFlag(cmd)
	formatName := cmd.Flags().String("format", "", "`format`: csv or jsonl (default: by FILE's extension; csv on standard output)")
	clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		path := cmp.Or(optional(args), "-")
		format, err := sheet.FormatToWrite(*formatName, path)
		if err != nil {
			return err
		} else if format == "" && path != "-" {
			return errors.New("end the file's name in .csv or .jsonl, or give --format")
		}
		saved, err := flags.save(ctx, cmd, c, path, func(out io.Writer, progress func(int)) (bulk.Saved, error) {
			return bulk.Export(ctx, c, flags.prefix, bulk.Clock(*clock), sheet.NewWriter(out, format), progress)
		})
		if err == nil {
			cmd.PrintErrf("Exported %s.\n", console.Count(saved.Keys, "key"))
		}
		return err
	})
	return cmd
}
