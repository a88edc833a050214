package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"time"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/api/sheet"
	"atoll/internal/data/stream"
)

// Saved says what a backup or an export holds.
type Saved struct {
	Counts
	// Partial counts the keys that rest on a write of several keys which the file may have only in part.
	Partial      int64
	FirstPartial []string // the first ten of them
	LacksUsers   bool     // the client may not list them
	LacksKeys    bool     // the client may not read every key with the prefix
}

// save gives write the values of the keys with the prefix, and perhaps their conflicts.
func save(ctx context.Context, c *client.Client, prefix string, withConflicts bool, progress func(records int), write func(backup.Record) error) (n Saved, err error) {
	write = n.counting(progress, write)
	clock := sync.OnceValues(func() (time.Time, error) { return c.Clock(ctx) })
	err = atOneMoment(ctx, c, prefix, func(d client.Dump, members iter.Seq2[client.Member, error]) (err error) {
		if d.Partial {
			if n.Partial++; n.Partial <= 10 {
				n.FirstPartial = append(n.FirstPartial, d.Key)
			}
		}
		var now time.Time
		if !d.ExpiresAt.IsZero() {
			if now, err = clock(); err != nil {
				return err
			}
		}
		if d.Exists && !hasPassed(d.ExpiresAt, now) { // the host may not have got to it yet
			err = saveValue(d, members, write)
		}
		for i := 0; withConflicts && i < len(d.Conflicts) && err == nil; i++ {
			err = write(backup.Record{Key: d.Key, Conflict: &d.Conflicts[i]})
		}
		return err
	})
	return n, err
}

func saveValue(d client.Dump, members iter.Seq2[client.Member, error], write func(backup.Record) error) error {
	r := backup.Record{Key: d.Key, Value: d.Value, ExpiresAt: d.ExpiresAt, Shares: d.Shares}
	if d.Type == "" {
		return write(r)
	}
	for m, err := range members {
		if r.Member, r.Value = (sheet.Member{Type: d.Type, Name: m.Name}), m.Value; err == nil {
			if ofStream(r) {
				r.Value = stream.Saved(m.Name, m.Value)
			}
			err = write(r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Backup writes the values and the conflicts of the keys with the prefix, all as they were at one moment. With no prefix it adds the users.
func Backup(ctx context.Context, c *client.Client, prefix string, out io.Writer, progress func(records int)) (n Saved, err error) {
	lag, _, err := clockLag(ctx, c)
	if err != nil {
		return n, err
	}
	w, err := backup.NewWriter(out, lag)
	if err != nil {
		return n, err
	}
	if n, err = save(ctx, c, prefix, true, progress, w.Write); err != nil {
		return n, err
	}
	n.LacksKeys = hidesAny(ctx, c, prefix)
	if prefix == "" {
		allowed, err := saveUsers(ctx, c, w.Write)
		if n.LacksUsers = !allowed; err != nil {
			return n, err
		}
	}
	return n, w.Close()
}

// hidesAny has to go by one random key on a node of release 0.4.
func hidesAny(ctx context.Context, c *client.Client, prefix string) bool {
	if reply, err := c.Do(ctx, "ATOLL.HIDES", prefix); err == nil {
		return reply != int64(0)
	}
	_, err := c.DumpMany(ctx, prefix+rand.Text())
	return errors.Is(err, client.ErrForbidden)
}

const backupTries = 10

// Persist runs a backup or an export again whenever a restart or a change of keeper has taken its snapshot.
func Persist(backUp func() error) (err error) {
	for range backupTries {
		if err = backUp(); !errors.Is(err, client.ErrNoSnapshot) {
			return err
		}
	}
	return fmt.Errorf("the reading had to start again %d times: %w", backupTries, err)
}

// WriteWhole gives out what fill writes, but only once that has succeeded. So out cannot slow it either.
func WriteWhole(out io.Writer, fill func(io.Writer) error) error {
	file, err := scratchFile()
	if err != nil {
		return err
	}
	defer file.Close()
	if err = fill(file); err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err == nil {
		_, err = io.Copy(out, file)
	}
	return err
}

// Export writes the values of the keys with the prefix, all as they were at one moment.
func Export(ctx context.Context, c *client.Client, prefix string, right Clock, w sheet.Writer, progress func(records int)) (n Saved, err error) {
	shift := sync.OnceValues(func() (time.Duration, error) {
		now, err := c.Clock(ctx)
		if err != nil {
			return 0, err
		}
		lag, err := suspectedLag(ctx, c, now)
		if err != nil {
			return 0, err
		}
		return right.shift(lag)
	})
	if n, err = save(ctx, c, prefix, false, progress, func(r backup.Record) error {
		if !r.ExpiresAt.IsZero() {
			by, err := shift()
			if err != nil {
				return err
			}
			r.ExpiresAt = r.ExpiresAt.Add(by)
		}
		return w.Write(sheet.Row{Key: r.Key, Value: r.Value, Member: r.Member, ExpiresAt: r.ExpiresAt})
	}); err != nil {
		return n, err
	}
	return n, w.Flush()
}

func (c *Counts) counting(progress func(int), write func(backup.Record) error) func(backup.Record) error {
	met := collections{}
	return func(r backup.Record) error {
		c.add(r, met)
		progress(1)
		return write(r)
	}
}

// WriteFile gives path to what fill writes, once all of it is on the disk. Only
// the user can read the file. If anything fails, an older file stays as it was.
func WriteFile(path string, replace bool, fill func(io.Writer) error) error {
	if err := mayWrite(path, replace); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	draft, err := os.CreateTemp(folder.Name(), ".atoll-draft-")
	if err != nil {
		return err
	}
	defer draft.Close()
	if err = fill(draft); err == nil {
		err = draft.Sync()
	}
	if err == nil {
		err = mayWrite(path, replace) // another may have come meanwhile
	}
	if err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return folder.Sync()
}

func mayWrite(path string, replace bool) error {
	switch info, err := os.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf(`%s is not a plain file; name a file, or "-" for standard output`, path)
	case !replace:
		return fmt.Errorf("%s exists; give --force to replace it", path)
	}
	return nil
}
