package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"atoll/client"
	"atoll/cmd/atoll/bulk"
	"atoll/cmd/atoll/console"
	"atoll/internal/api/sheet"
	"atoll/internal/data/phrase"
)

// openInput opens a file, or standard input for "-". The size is -1 if it is unknown.
func openInput(cmd *cobra.Command, path string) (in io.ReadCloser, size int64, err error) {
	if path == "-" {
		return io.NopCloser(cmd.InOrStdin()), -1, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return file, info.Size(), nil
	}
	return file, -1, nil
}

// checkFile reads all of a file into a spool.
func checkFile(cmd *cobra.Command, path string, check func(io.Reader) (*bulk.Spool, error)) (*bulk.Spool, error) {
	in, size, err := openInput(cmd, path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	bar := console.NewBar(cmd.ErrOrStderr(), "Checking", size, true)
	spool, err := check(io.TeeReader(in, bar))
	if bar.Close(); err != nil {
		return nil, fmt.Errorf("wrote nothing from %s: %w", path, err)
	}
	return spool, nil
}

// readRedis is checkFile for a running server.
func readRedis(cmd *cobra.Command, address, prefix string) (*bulk.Spool, error) {
	for _, name := range []string{"format", "key-column", "value-column", "encoding", "trim"} {
		if cmd.Flags().Changed(name) {
			return nil, fmt.Errorf("--%s is for a file, not for a server", name)
		}
	}
	bar := console.NewBar(cmd.ErrOrStderr(), "Reading", -1, false)
	defer bar.Close()
	return bulk.SpoolRedis(cmd.Context(), address, bulk.RedisOptions{Prefix: prefix, Password: os.Getenv("REDISCLI_AUTH"), Progress: bar.Add,
		Note: func(text string) { console.Note(cmd.ErrOrStderr(), text) }})
}

// loadCommand makes a command that checks all of a file, and then writes its keys.
func loadCommand(cmd *cobra.Command, existing func() bulk.Policy, read func(source string) (*bulk.Spool, error)) {
	// Finds a file's faults with no mesh; that gain was not measured. Off, since nothing is then written. Give it to try a
	// file beforehand. No journal entry covers it.
	dryRun := cmd.Flags().Bool("dry-run", false, "check the file, and write nothing; needs no node")
	// Leaves room on a link for traffic that is not the mesh's; that gain was not measured. Off, since the mesh paces a load
	// itself. Give it where other programs share a thin link. See journal/decisions/credit.md.
	rate := cmd.Flags().Uint("rate", 0, "write at most this many `values` or members a second (default: the pace of the slowest site)")
	clock := addClockFlag(cmd)
	var spool *bulk.Spool
	clientCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		if err := awaitWholeIsland(ctx, cmd, c, "these values may replace another island's at the merge"); err != nil {
			return err
		}
		var finishUsers func() error
		if wanted, _ := cmd.Flags().GetBool("users"); wanted {
			var err error
			if finishUsers, err = spool.LoadUsers(ctx, c, spool.Note); err != nil {
				return advise(err, "No key was written.")
			}
		}
		bar := console.NewBar(cmd.ErrOrStderr(), "Writing", spool.Records, false)
		done, err := spool.Load(ctx, c, bulk.LoadOptions{Existing: existing(), Clock: bulk.Clock(*clock), PerSecond: int(*rate), Progress: bar.Add})
		bar.Close()
		refused := errors.Is(err, client.ErrTryAgain) || errors.Is(err, client.ErrStale)
		if err != nil && (strings.Contains(err.Error(), phrase.NoKeeper) || done.Keys+done.Kept == 0 && refused) {
			err = advise(err, `If every keeper's disk is lost for good, see "atoll recover --help".`)
		}
		if errors.Is(err, bulk.ErrClocksDiffer) || errors.Is(err, bulk.ErrOwnMesh) {
			return advise(err, "No key was written.")
		} else if errors.Is(err, client.ErrForbidden) {
			return advise(err, "The job may be done in part. Run the command again as a user with that right.")
		} else if err != nil {
			return advise(cmp.Or(context.Cause(ctx), err), fmt.Sprintf("At least %s of %d are done. Running the command again finishes the job.", console.Count(done.Keys+done.Kept, "key"), spool.Keys))
		}
		kept := ""
		if done.Kept > 0 {
			kept = fmt.Sprintf(" Left alone %s that had a value.", console.Count(done.Kept, "key"))
		}
		if existing() == bulk.Archive {
			kept += " Values that differed are now conflicts."
		}
		if skipped := spool.Conflicts - done.Conflicts; skipped > 0 {
			kept += fmt.Sprintf(" Skipped %s: listed already, dismissed, or now the key's value.", console.Count(skipped, "conflict"))
		}
		if done.Expired > 0 {
			kept += fmt.Sprintf(" Left out %s that had expired.", console.Count(done.Expired, "key"))
		}
		if spool.Skipped() > 0 {
			kept += fmt.Sprintf(" Skipped %s.", console.Count(spool.Skipped(), "key"))
		}
		if done.Unsure > 0 {
			kept += fmt.Sprintf(" Up to %d of those may be this run's own: a fault took the answer to an earlier attempt.", done.Unsure)
		}
		if finishUsers != nil {
			if err := finishUsers(); err != nil {
				return advise(err, "All is done but the user that ran this, which may still have its present rights. Run the command again.")
			}
			kept += fmt.Sprintf(" Restored %s.", console.Count(spool.Users(), "user"))
		} else if spool.Users() > 1 {
			kept += fmt.Sprintf(" Left out %s: give --users to restore them.", console.Count(spool.Users(), "user"))
		}
		return cmp.Or(printLine(cmd, "Wrote %s.%s", describeCounts(done.Counts), kept), spool.Err())
	})
	write := cmd.RunE
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var err error
		if spool, err = read(args[0]); err != nil {
			return err
		}
		defer spool.Close()
		spool.Note = func(text string) { console.Note(cmd.ErrOrStderr(), text) }
		if err := spool.Err(); *dryRun && err != nil {
			return advise(err, fmt.Sprintf("The rest is good: %s. Nothing was written.", describeCounts(spool.Counts)))
		} else if *dryRun {
			return printLine(cmd, "The %s is good: %s. Nothing was written.", spool.Source(), describeCounts(spool.Counts))
		}
		return write(cmd, args)
	}
}

func describeCounts(n bulk.Counts) string {
	if n.Conflicts == 0 {
		return console.Count(n.Keys, "key")
	}
	return console.Count(n.Keys, "key") + " and " + console.Count(n.Conflicts, "conflict")
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Write a backup into a running mesh",
		Long: `Checks all of a backup, and then writes it into this mesh or any other.

A key that has a value keeps it. With --overwrite it gets the backup's, and a
different value becomes a conflict. A key that has none, as after a delete, gets
the backup's value. Keys that are not in the backup are never touched. Conflicts
are added to each key's history. - is standard input.`,
	}
	// These two undo writes made since the backup; that gain was not measured. Off, since they replace newer values, and
	// --discard loses them. Give --overwrite to roll keys back, and --discard if the newer values are junk. See
	// journal/decisions/versions-and-restores.md.
	overwrite := cmd.Flags().Bool("overwrite", false, "replace newer values too, and keep them as conflicts")
	discard := cmd.Flags().Bool("discard", false, "like --overwrite, but the values that it replaces are gone")
	existing := func() bulk.Policy {
		switch {
		case *discard:
			return bulk.Discard
		case *overwrite:
			return bulk.Archive
		}
		return bulk.Keep
	}
	// Spares setting the users up again. Off, since it undoes each revocation since the backup. Give it for a new mesh.
	// See journal/decisions/users.md.
	cmd.Flags().Bool("users", false, "also give the backup's users their passwords and rights back")
	prefix := cmd.Flags().String("prefix", "", "restore only the keys that start with this `text`")
	loadCommand(cmd, existing, func(path string) (*bulk.Spool, error) {
		return checkFile(cmd, path, func(in io.Reader) (*bulk.Spool, error) { return bulk.SpoolBackup(in, *prefix) })
	})
	return cmd
}

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE|redis://HOST:PORT",
		Short: "Save the keys and values of a CSV or JSON Lines file, or of a running Redis",
		Long: `Checks every row of a file, and then saves them. A bad row is named, and nothing
is written. - is standard input. Each key replaces the whole of a present one.
If the copy is not whole and true, the command says why and exits with 1.

A CSV file needs a header with the columns "key" and "value", and may be as a
spreadsheet saved it. JSON Lines has {"key": …, "value": …} on each line.

redis://[USER[:PASSWORD]@]HOST[:PORT][/DATABASE] copies the keys of a running Redis
or Valkey with their deadlines. rediss:// uses TLS, and valkey:// and valkeys:// mean
the same. The password may be in REDISCLI_AUTH instead.`,
		Example: "  atoll import stock.jsonl\n  atoll import wards.csv --key-column Ward --value-column Beds --add-prefix beds:\n  atoll import redis://192.0.2.9:6379",
	}
	var opts sheet.Options
	flags := cmd.Flags()
	format := flags.String("format", "", "`format`: csv or jsonl (default: by FILE's extension, or else its content)")
	flags.StringVar(&opts.KeyColumn, "key-column", "key", "`name` of the column or field with the keys")
	flags.StringVar(&opts.ValueColumn, "value-column", "value", "`name` of the column or field with the values")
	prefix := flags.String("add-prefix", "", "put this `text` before each key")
	flags.StringVar(&opts.Encoding, "encoding", "", "`name` of the file's encoding, such as windows-1252 (default: UTF-8, or as its byte-order mark says)")
	// Cleans up a file typed by hand; that gain was not measured. Off, since a space may belong to a value. Give it when
	// cells are padded. No journal entry covers it.
	flags.BoolVar(&opts.Trim, "trim", false, "take the spaces off the ends of CSV cells")
	// Spares the values that apps have written; that gain was not measured. Off, since an import is usually meant to
	// update keys. Give it to fill gaps in a live mesh. journal/decisions/backups.md says why it uses ATOLL.FILL.
	keep := flags.Bool("keep-existing", false, "leave alone the keys that have a value")
	existing := func() bulk.Policy {
		if *keep {
			return bulk.Keep
		}
		return bulk.Discard
	}
	loadCommand(cmd, existing, func(source string) (*bulk.Spool, error) {
		if bulk.IsURL(source) {
			return readRedis(cmd, source, *prefix)
		}
		opts.Note = func(text string) { console.Note(cmd.ErrOrStderr(), text) }
		return checkFile(cmd, source, func(in io.Reader) (_ *bulk.Spool, err error) {
			if opts.Format, err = sheet.FormatOf(*format, source); err != nil {
				return nil, err
			}
			return bulk.SpoolSheet(in, opts, *prefix)
		})
	})
	return cmd
}
