package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"atoll/client"
	"atoll/cmd/atoll/console"
	"atoll/internal/api/sheet"
	"atoll/internal/data/record"
)

func newGetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get KEY",
		Short: "Print a key's value",
		Long:  "Prints a key's value and a newline. Fails if the key has none, except with --json.",
		Args:  cobra.ExactArgs(1),
	}
	// These two give output for programs; that gain was not measured. Off, since people read the default. Give one in a
	// script. No journal entry covers them.
	asJSON := cmd.Flags().Bool("json", false, "print the value, its version, any deadline and the number of conflicts as JSON")
	raw := cmd.Flags().Bool("raw", false, "print the value's bytes and nothing else")
	// Gets an answer from a node that refuses reads; that gain was not measured. Off, since the value may be of any age.
	// Give it when an old value is better than none. No journal entry covers it.
	peek := cmd.Flags().Bool("peek", false, "print the last value that the node knows, however old")
	cmd.MarkFlagsMutuallyExclusive("json", "raw")
	cmd.MarkFlagsMutuallyExclusive("json", "peek")
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		read := c.Inspect
		if *peek {
			read = func(ctx context.Context, key string) (client.Entry, error) { return peekAt(ctx, cmd, c, key) }
		}
		entry, err := read(ctx, args[0])
		switch {
		case errors.Is(err, client.ErrStale) && !*peek:
			return advise(err, "--peek gives the last value known here, and \"atoll status\" says what is wrong.")
		case err != nil:
			return err
		case *asJSON:
			return printJSON(cmd, struct {
				sheet.Pair
				Exists    bool   `json:"exists"`
				Type      string `json:"type,omitempty"`
				Version   string `json:"version"`
				Conflicts int    `json:"conflicts"`
				ExpiresAt string `json:"expires_at,omitempty"`
			}{sheet.PairOf(args[0], entry.Value, entry.Exists && entry.Type == ""), entry.Exists, entry.Type, entry.Version, entry.Conflicts, sheet.DeadlineText(entry.ExpiresAt)})
		case !entry.Exists:
			return fmt.Errorf("no such key: %s", console.Text(args[0]))
		case entry.Type != "":
			return fmt.Errorf(`%s is a %s; "atoll export" lists its members`, console.Text(args[0]), entry.Type)
		case *raw:
			_, err = io.WriteString(cmd.OutOrStdout(), entry.Value)
			return err
		case console.IsTerminal(cmd.OutOrStdout()):
			return printLine(cmd, "%s", console.Text(entry.Value))
		}
		return printLine(cmd, "%s", entry.Value)
	}).completeKeys(1)
	return cmd
}

func peekAt(ctx context.Context, cmd *cobra.Command, c *client.Client, key string) (client.Entry, error) {
	glimpse, err := c.Peek(ctx, key)
	if err == nil && glimpse.Age < 0 {
		cmd.PrintErrln("This may be of any age: the node has not been up to date since it started.")
	} else if err == nil {
		cmd.PrintErrf("This was fresh %s ago.\n", glimpse.Age)
	}
	return client.Entry{Value: glimpse.Value, Exists: glimpse.Exists, Type: glimpse.Type}, err
}

func newSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set KEY {VALUE | --file FILE}",
		Short:   "Save a value",
		Long:    "Saves a value, and prints OK once it is on the disks of a host and its standby.",
		Example: "  atoll set beds 12\n  atoll set low -- -3\n  atoll set map --file map.png",
		Args:    cobra.RangeArgs(1, 2),
	}
	file := cmd.Flags().String("file", "", "take the value from this `file`; - is standard input")
	// These two keep a write from replacing a value that its user has not seen; that gain was not measured. Off, since a
	// plain set should not fail. Give one when others write the key too. No journal entry covers the flags;
	// journal/decisions/versions-and-restores.md covers versions.
	ifAbsent := cmd.Flags().Bool("if-absent", false, "fail if the key has a value")
	ifVersion := cmd.Flags().String("if-version", "", "fail unless the key still has this `version`, from \"atoll get --json\"")
	ttl := cmd.Flags().Duration("ttl", 0, "have the value expire after this `time`, such as 90s or 12h")
	cmd.MarkFlagsMutuallyExclusive("if-absent", "if-version")
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		value, err := valueToSet(cmd, args[1:], *file)
		if err != nil {
			return err
		}
		command := []any{"SET", args[0], value}
		if *ifAbsent {
			command = append(command, "NX")
		} else if cmd.Flags().Changed("if-version") {
			command = []any{"ATOLL.SETIF", args[0], *ifVersion, value}
		}
		if cmd.Flags().Changed("ttl") {
			if *ttl < time.Millisecond {
				return errors.New("--ttl must be 1ms or more")
			}
			command = append(command, "PX", ttl.Milliseconds())
		}
		if reply, err := c.Do(ctx, command...); err != nil {
			return err
		} else if reply == nil {
			return errors.New("not saved: the condition does not hold")
		}
		return printLine(cmd, "OK")
	}).completeKeys(1)
	return cmd
}

func valueToSet(cmd *cobra.Command, args []string, path string) (string, error) {
	if (len(args) == 0) == (path == "") {
		return "", errors.New("give either a value or --file")
	} else if path == "" {
		return args[0], nil
	}
	in, _, err := openInput(cmd, path)
	if err != nil {
		return "", err
	}
	defer in.Close()
	value, err := io.ReadAll(io.LimitReader(in, record.MaxValueBytes+1))
	if len(value) > record.MaxValueBytes {
		err = record.ErrValueTooLong
	}
	return string(value), err
}

func newDelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "del KEY...", Short: "Delete keys", Args: cobra.MinimumNArgs(1)}
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, keys []string) error {
		deleted, err := c.Delete(ctx, keys...)
		if err != nil {
			return err
		}
		return printLine(cmd, "Deleted %s.", console.Count(deleted, "key"))
	}).completeKeys(record.MaxOps)
	return cmd
}
