package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"atoll/client"
	"atoll/internal/console"
	"atoll/internal/record"
	"atoll/internal/sheet"
)

func printJSON(cmd *cobra.Command, v any) error {
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetEscapeHTML(false)
	return out.Encode(v)
}

func printLine(cmd *cobra.Command, format string, args ...any) error {
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	return err
}

func newGetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get KEY",
		Short: "Print a key's value",
		Long:  "Prints a key's value and a newline. Fails if the key has none, except with --json.",
		Args:  cobra.ExactArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print the value, its version and the number of conflicts as JSON")
	raw := cmd.Flags().Bool("raw", false, "print the value's bytes and nothing else")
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
				Version   string `json:"version"`
				Conflicts int    `json:"conflicts"`
			}{sheet.PairOf(args[0], entry.Value, entry.Exists), entry.Exists, entry.Version, entry.Conflicts})
		case !entry.Exists:
			return fmt.Errorf("no such key: %s", console.Text(args[0]))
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
		cmd.PrintErrln("This may be of any age: the node has not been in touch since it started.")
	} else if err == nil {
		cmd.PrintErrf("This was fresh %s ago.\n", glimpse.Age)
	}
	return client.Entry{Value: glimpse.Value, Exists: glimpse.Exists}, err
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
	ifAbsent := cmd.Flags().Bool("if-absent", false, "fail if the key has a value")
	ifVersion := cmd.Flags().String("if-version", "", "fail unless the key still has this `version`, from \"atoll get --json\"")
	cmd.MarkFlagsMutuallyExclusive("if-absent", "if-version")
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		value, err := valueToSet(cmd, args[1:], *file)
		saved := true
		switch {
		case err != nil:
		case *ifAbsent:
			saved, err = c.SetIfAbsent(ctx, args[0], value)
		case cmd.Flags().Changed("if-version"):
			saved, err = c.SetIfVersion(ctx, args[0], *ifVersion, value)
		default:
			err = c.Set(ctx, args[0], value)
		}
		if err == nil && !saved {
			err = errors.New("not saved: the condition does not hold")
		}
		if err != nil {
			return err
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

func newWatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Print the keys with a prefix, and then their changes",
		Long: `Prints each key and its value, with a tab between, until Ctrl-C. If the node is
lost or cut off, it says so, waits, and then prints what has changed.`,
		Args: cobra.MaximumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print each event as a line of JSON")
	cmd.ValidArgsFunction = clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		for event, err := range c.Watch(ctx, optional(args)) {
			if ctx.Err() != nil {
				return nil
			}
			if err == nil {
				err = printEvent(cmd, event, *asJSON)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}).completeKeys(1)
	return cmd
}

func printEvent(cmd *cobra.Command, e client.Event, asJSON bool) error {
	line := struct {
		Event string `json:"event"`
		sheet.Pair
		Version string `json:"version,omitempty"`
		Cause   string `json:"cause,omitempty"`
	}{Version: e.Version}
	switch e.Kind {
	case client.Synced:
		if line.Event = "synced"; !asJSON {
			cmd.PrintErrln("Up to date; changes follow.")
		}
	case client.Interrupted:
		if line.Event, line.Cause = "interrupted", e.Cause.Error(); !asJSON {
			cmd.PrintErrln("Interrupted, so these values may be out of date:", e.Cause)
		}
	default:
		exists := e.Kind == client.Changed
		if !asJSON {
			return printLine(cmd, "%s\t%s", console.Text(e.Key), console.Value(e.Value, exists))
		}
		if line.Event, line.Pair = "deleted", sheet.PairOf(e.Key, e.Value, exists); exists {
			line.Event = "value"
		}
	}
	if !asJSON {
		return nil
	}
	return printJSON(cmd, line)
}

// optional is a command's one argument, or "".
func optional(args []string) string {
	if len(args) == 0 {
		return ""
	}
	return args[0]
}
