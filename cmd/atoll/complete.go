package main

import (
	"context"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"atoll/client"
	"atoll/cmd/atoll/settings"
	"atoll/test/drill/scenario"
)

const (
	completionWait = time.Second
	mostCompleted  = 200
)

// flagChoices are the values of the flags that have few.
var flagChoices = map[string][]string{
	"role":       {"auto", "keeper", "cache"},
	"log-level":  {"debug", "info", "warn", "error"},
	"log-format": {"text", "json"},
	"clock":      {"wall", "mesh"},
	"format":     {"csv", "jsonl"},
}

// completeFlags has the shell offer files only for flags that take one.
func completeFlags(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if choices := flagChoices[flag.Name]; choices != nil || !settings.IsPath(flag) && flag.Name != "dir" && flag.Name != "report" {
			_ = cmd.RegisterFlagCompletionFunc(flag.Name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)) // each is there once
		}
	})
	for _, child := range cmd.Commands() {
		completeFlags(child)
	}
}

// completeScenarios offers the built-in ones. The shell offers files if none fits.
var completeScenarios = cobra.FixedCompletions(scenario.Builtins(), cobra.ShellCompDirectiveDefault)

// completer asks the node for words, and offers none if it does not answer at once.
func (f *connectFlags) completer(list func(ctx context.Context, c *client.Client, args []string, start string) ([]string, error)) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, start string) (words []string, _ cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(cmd.Context(), completionWait)
		defer cancel()
		cmd.SetContext(ctx)
		if c, err := f.connect(cmd); err == nil {
			defer c.Close()
			words, _ = list(ctx, c, args, start)
		}
		return slices.DeleteFunc(words, unsafeInShell), cobra.ShellCompDirectiveNoFileComp
	}
}

// unsafeInShell finds a key that a completion script could expand. Any app can make one.
var unsafeInShell = regexp.MustCompile(`[^\pL\pN_.:/@%+=,-]`).MatchString

// completeKeys offers keys for a command's first few arguments.
func (f *connectFlags) completeKeys(most int) cobra.CompletionFunc {
	return f.completer(func(ctx context.Context, c *client.Client, args []string, start string) (keys []string, err error) {
		if len(args) < most {
			keys, _, err = c.ScanPage(ctx, "0", client.Prefix(start), mostCompleted)
		}
		return keys, err
	})
}

// completeConflicts offers a key that has conflicts, and then their versions.
func (f *connectFlags) completeConflicts() cobra.CompletionFunc {
	return f.completer(func(ctx context.Context, c *client.Client, args []string, start string) (words []string, err error) {
		if len(args) == 0 {
			words, _, err = c.ConflictedPage(ctx, "0", client.Prefix(start), mostCompleted)
			return words, err
		}
		losers, err := c.Conflicts(ctx, args[0])
		for _, loser := range losers {
			words = append(words, loser.Version)
		}
		return words, err
	})
}

func (f *connectFlags) completeAbsentNodes() cobra.CompletionFunc {
	return f.completer(func(ctx context.Context, c *client.Client, _ []string, _ string) (ids []string, err error) {
		s, err := fetchStatus(ctx, c)
		if err != nil {
			return nil, err
		}
		for _, n := range s.Nodes {
			if !n.Reachable {
				ids = append(ids, n.ID)
			}
		}
		return ids, nil
	})
}
