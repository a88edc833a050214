package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"atoll/test/drill"
	"atoll/test/drill/report"
	"atoll/test/drill/scenario"

	"github.com/spf13/cobra"
)

func newDrillCommand() *cobra.Command {
	var opts drill.Options
	var reportFile, htmlFile string
	var seed uint64
	var types, full, smallSites bool
	var scale float64
	cmd := &cobra.Command{
		Use:   "drill [SCENARIO]",
		Short: "Run load and faults on a local mesh, and check every promise",
		Long: `Starts a mesh of real processes over emulated links, loads the keys, runs the
scenario's load and events, and checks every answer. Exits 0 only if no promise
was broken.

SCENARIO is a file, or one of: ` + strings.Join(scenario.Builtins(), ", ") + `. The default is demo.`,
		Example:           "  atoll drill\n  atoll drill district --report report.json --html report.html\n  atoll drill --random 7",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeScenarios,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var sc *scenario.Scenario
			switch random := cmd.Flags().Changed("random"); {
			case random && len(args) > 0:
				err = errors.New("give a scenario or --random, not both")
			case full && !random:
				err = errors.New("--full needs --random SEED")
			case smallSites && (!random || full):
				err = errors.New("--small-sites needs --random SEED, without --full")
			case !full && cmd.Flags().Changed("scale"):
				err = errors.New("--scale needs --full")
			case !(scale >= scenario.LeastScale && scale <= 1):
				err = fmt.Errorf("--scale must be from %v to 1", scenario.LeastScale)
			case full:
				sc = scenario.RandomFull(seed, scale)
			case smallSites:
				sc = scenario.SmallSites(seed, 0)
			case random:
				sc = scenario.Random(seed)
			case len(args) > 0:
				sc, err = scenario.Load(args[0])
			default:
				sc, err = scenario.Builtin("demo")
			}
			if err != nil {
				return err
			}
			sc.Load.Types = sc.Load.Types || types
			return runDrill(cmd, sc, opts, reportFile, htmlFile)
		},
	}
	cmd.Flags().StringVar(&opts.Dir, "dir", "", "keep the nodes' data and logs in this `folder` (default: a temporary one, kept only on failure)")
	cmd.Flags().StringVar(&reportFile, "report", "", "also write the report to this `file`, as JSON")
	cmd.Flags().StringVar(&htmlFile, "html", "", "also write the report to this `file`, as a web page with plots")
	// Tries faults that nobody wrote down; that gain was not measured. Off, since a drill usually plays a named scenario.
	// Give it, with many seeds, after a change to the protocol. No journal entry covers it.
	cmd.Flags().Uint64Var(&seed, "random", 0, "drill a scenario invented from this `seed`")
	// Tries workloads that nothing was tuned on. Off, since it needs about 32 cores.
	// Give it, with new seeds, after a change to flow control or merges. See journal/decisions/a-family-of-drills.md.
	cmd.Flags().BoolVar(&full, "full", false, "with --random: 400 nodes, 2 million keys and 30,000 writes a second")
	cmd.Flags().Float64Var(&scale, "scale", 1, "with --full: this `fraction` of the nodes, keys and load")
	// Tries fleets that nothing was tuned on. Off, since it needs about 16 cores.
	// Give it, with new seeds, after a change to views, elections or freshness. See journal/decisions/small-sites.md.
	cmd.Flags().BoolVar(&smallSites, "small-sites", false, "with --random: 30 to 50 small sites, most of which come and go")
	// Checks every data type under any scenario's faults. Off, so that the figures stay comparable.
	// Give it before a release. See journal/decisions/checks-that-can-fail.md.
	cmd.Flags().BoolVar(&types, "types", false, "also use and check every data type")
	addRoleFlag(cmd, &opts.Role)
	return cmd
}

func runDrill(cmd *cobra.Command, sc *scenario.Scenario, opts drill.Options, reportFile, htmlFile string) (err error) {
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if htmlFile != "" && filepath.Clean(htmlFile) == filepath.Clean(reportFile) {
		return errors.New("--report and --html need different files")
	}
	if err := errors.Join(reserveFile(reportFile), reserveFile(htmlFile)); err != nil {
		return err
	}
	dir := opts.Dir
	temporary := dir == ""
	if temporary {
		if dir, err = os.MkdirTemp("", "atoll-drill-"); err != nil {
			return err
		}
	}

	opts.Dir, opts.Progress = dir, cmd.ErrOrStderr()
	result, err := drill.Run(ctx, sc, opts)
	interrupted := err != nil && ctx.Err() != nil
	switch {
	case interrupted:
		err = errors.New("the drill was interrupted")
	case err == nil:
		err = errors.Join(deliverReport(cmd, result, reportFile), writeDrillPage(result, htmlFile))
	}
	if temporary && (err == nil || interrupted) {
		return errors.Join(err, os.RemoveAll(dir))
	}
	if _, missing := os.Stat(filepath.Join(dir, drill.ScenarioFile)); err != nil && missing == nil {
		return fmt.Errorf("%w\nThe nodes' logs and data, and the scenario (%s), are in %s", err, drill.ScenarioFile, dir)
	}
	return err
}

// deliverReport prints and saves a report, and fails if the drill did.
func deliverReport(cmd *cobra.Command, result *report.Report, path string) error {
	result.Print(cmd.OutOrStdout())
	err := writeDrillReport(result, path)
	if err == nil && !result.Passed() {
		err = errors.New("a promise was broken")
	}
	return err
}

func writeDrillReport(result *report.Report, path string) error {
	if path == "" {
		return nil
	}
	data, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

func writeDrillPage(result *report.Report, path string) error {
	if path == "" {
		return nil
	}
	var page bytes.Buffer
	if err := result.WriteHTML(&page); err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o644)
}

// reserveFile makes a bad path fail now, not after minutes of load.
func reserveFile(path string) error {
	if path == "" {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, nil, 0o644)
}
