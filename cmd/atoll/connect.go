package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"atoll/client"
	"atoll/cmd/atoll/settings"
)

// connectFlags say how a command reaches a node. Those that serve has too mean
// the same, so that one config file does for both.
type connectFlags struct {
	addresses    []string
	user         string
	passwordFile string
	tlsFlags
	retryFor time.Duration
}

func (f *connectFlags) add(flags *pflag.FlagSet) {
	addConfigFlag(flags)
	flags.StringSliceVar(&f.addresses, "resp", []string{defaultRESP}, "the node's app port, as HOST:PORT; with several `addresses`, each stands in for the others")
	flags.StringVar(&f.user, "user", "", "log in under this `name`, and not as the default user")
	addPasswordFlag(flags, &f.passwordFile)
	f.tlsFlags.add(flags)
	flags.DurationVar(&f.retryFor, "retry-for", 10*time.Second, "how long to wait out an election or a restart")
}

func (f *connectFlags) options(cmd *cobra.Command) (client.Options, error) {
	if _, err := loadSettings(cmd); err != nil {
		return client.Options{}, err
	}
	if strings.ContainsAny(strings.Join(f.addresses, ","), "/@") {
		return client.Options{}, errors.New("--resp takes HOST:PORT, not a URL: log in with --user and --password-file, and give --tls for TLS")
	}
	opts := client.Options{Addrs: f.addresses, User: f.user, RetryFor: max(f.retryFor, 1), OnceForSets: true}
	password, err := settings.ReadSecret(f.passwordFile, passwordVariable, warnOfMode(cmd))
	if err != nil {
		return opts, fmt.Errorf("read the password: %w", err)
	}
	opts.Password = string(password)
	opts.TLS, err = f.tlsConfig()
	return opts, err
}

// connect fails at once if no node answers, since that is most often a wrong
// address. Later failures are retried.
func (f *connectFlags) connect(cmd *cobra.Command) (*client.Client, error) {
	opts, err := f.options(cmd)
	if err != nil {
		return nil, err
	}
	once := opts
	once.RetryFor = -1
	probe, err := client.New(once)
	if err != nil {
		return nil, fmt.Errorf("--resp: %w", err)
	}
	defer probe.Close()
	for range opts.Addrs {
		if _, err = probe.Do(cmd.Context(), "PING"); err == nil || errors.Is(err, client.ErrForbidden) {
			return client.New(opts)
		}
	}
	if errors.Is(err, client.ErrAuth) {
		return nil, advise(err, "The password comes from --password-file, or else $"+passwordVariable+".")
	}
	return nil, advise(err, "Is a node running there? Name another with --resp, and give --tls or --ca-file if it uses TLS.")
}

// session makes a command's RunE from a function that needs a node.
func (f *connectFlags) session(run func(ctx context.Context, c *client.Client, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := f.connect(cmd)
		if err != nil {
			return err
		}
		defer c.Close()
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		context.AfterFunc(ctx, stop) // a second signal ends the process at once
		return run(ctx, c, args)
	}
}

// clientCommand gives a command the flags that reach a node, and runs it on a session.
func clientCommand(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *connectFlags {
	f := new(connectFlags)
	cmd.Flags().SortFlags = false
	f.add(cmd.Flags())
	cmd.RunE = f.session(run)
	return f
}
