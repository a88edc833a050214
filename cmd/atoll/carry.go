package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
	"atoll/cmd/atoll/console"
	"atoll/internal/island/carry"
)

func newCarryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "carry",
		Short: "Merge with a site that has no link, by a file",
		Long: `Takes one island's writes to another in an encrypted file. They merge as over a
link: counters add up, deletes hold and losers are kept. A file is safe to bring
in twice, or after a later one.`,
		Example: "  atoll carry out /media/stick/hq.atoll\n  atoll carry in /media/stick/hq.atoll",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newCarryOutCommand(), newCarryInCommand())
	return cmd
}

func newCarryOutCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "out FILE", Short: "Write all that this island has to a file", Args: cobra.ExactArgs(1)}
	var force bool
	addForceFlag(cmd, &force)
	clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		var p carry.Progress
		fill := func(out io.Writer) (err error) {
			bars := stepBars{out: cmd.ErrOrStderr()}
			defer bars.close()
			p, err = bulk.CarryOut(ctx, c, out, bars.show)
			return err
		}
		switch out := cmd.OutOrStdout(); {
		case args[0] != "-":
			err = bulk.WriteFile(args[0], force, fill)
		case console.IsTerminal(out):
			err = errors.New("it is not text: name a file, or use a pipe")
		default:
			err = fill(out)
		}
		if err != nil {
			return carryError(ctx, "write", args[0], err)
		}
		carryReport(cmd, p, "Wrote %s. At the other site, run: atoll carry in FILE", args[0])
		return nil
	})
	return cmd
}

func newCarryInCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "in FILE", Short: "Merge another island's file into this one", Args: cobra.ExactArgs(1)}
	clientCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		in, size, err := openInput(cmd, args[0])
		if err != nil {
			return err
		}
		defer in.Close()
		bars := stepBars{out: cmd.ErrOrStderr()}
		p, err := bulk.CarryIn(ctx, c, in, size, bars.show)
		switch bars.close(); {
		case err != nil && ctx.Err() != nil:
			return advise(context.Cause(ctx), "If the node has the whole file, it goes on with the merge. It is safe to bring it in again.")
		case err != nil:
			return carryError(ctx, "merge", args[0], err)
		case p.News == 0:
			carryReport(cmd, p, "This island already had all the writes in the file, from %s at site %s.", p.Node, p.Site)
		default:
			carryReport(cmd, p, "Merged %s from %s at site %s.", console.Count(int64(p.News), "new write"), p.Node, p.Site)
		}
		return nil
	})
	return cmd
}

func carryError(ctx context.Context, verb, path string, err error) error {
	reason := unprefixed(cmp.Or(context.Cause(ctx), err))
	if _, refusal, ok := strings.Cut(reason, ": ERR "); ok {
		reason = refusal
	}
	return fmt.Errorf("cannot %s %s: %s", verb, path, reason)
}

func carryReport(cmd *cobra.Command, p carry.Progress, format string, args ...any) {
	if p.Warning != "" {
		cmd.PrintErrln("warning:", p.Warning)
	}
	cmd.PrintErrf(format+"\n", args...)
}

// stepBars shows a bar for each step in turn.
type stepBars struct {
	out      io.Writer
	bar      *console.Bar
	step     carry.Step
	measured bool
	percent  int
}

func (b *stepBars) show(p carry.Progress) {
	if p.Step == carry.Done {
		return
	}
	if p.Step != b.step || p.Total > 0 && !b.measured {
		total := int64(-1)
		if b.close(); p.Total > 0 {
			total = 100
		}
		*b = stepBars{b.out, console.NewBar(b.out, string(p.Step), total, false), p.Step, p.Total > 0, 0}
	}
	more := max(0, min(100*p.Done/max(p.Total, 1), 99)-b.percent)
	b.percent += more
	b.bar.Add(more)
}

func (b *stepBars) close() {
	if b.bar != nil {
		b.bar.Close()
	}
}
