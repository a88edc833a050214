// Package console words things for a person at a terminal.
package console

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// IsTerminal reports whether a person is reading out.
func IsTerminal(out io.Writer) bool {
	file, ok := out.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// Text quotes a key or value that could steer a terminal, break a line or be
// taken for something else.
func Text(s string) string {
	odd := func(r rune) bool { return !strconv.IsPrint(r) }
	if s == "" || s[0] == '"' || s[0] == '(' || strings.TrimSpace(s) != s || !utf8.ValidString(s) || strings.ContainsFunc(s, odd) {
		return strconv.Quote(s)
	}
	return s
}

// Value is Text for a value that may have been deleted.
func Value(value string, exists bool) string {
	if !exists {
		return "(deleted)"
	}
	return Text(value)
}

// Count gives "1 key" or "2 keys".
func Count[N int | int64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}

// Note prints a line, in place of any bar that is showing.
func Note(out io.Writer, text string) {
	if IsTerminal(out) {
		fmt.Fprint(out, "\r\x1b[K")
	}
	fmt.Fprintln(out, "note:", text)
}

// A Bar shows progress on a terminal, and nothing elsewhere.
type Bar struct {
	bar     *progressbar.ProgressBar // nil if it is not shown
	pending int
	shownAt time.Time
}

// NewBar starts a bar of bytes or of keys. The total may be an estimate, or -1 for none.
func NewBar(out io.Writer, title string, total int64, bytes bool) *Bar {
	if !IsTerminal(out) || total == 0 {
		return &Bar{}
	}
	return &Bar{bar: progressbar.NewOptions64(total, progressbar.OptionSetWriter(out), progressbar.OptionSetDescription(title),
		progressbar.OptionShowBytes(bytes), progressbar.OptionShowCount(), progressbar.OptionSetWidth(24),
		progressbar.OptionClearOnFinish(), progressbar.OptionSetRenderBlankState(true), progressbar.OptionSetSpinnerChangeInterval(0))}
}

// Add is cheap enough to call for each key.
func (b *Bar) Add(n int) {
	if b.bar == nil {
		return
	}
	if b.pending += n; time.Since(b.shownAt) > 100*time.Millisecond {
		_ = b.bar.Add(b.pending) // fails only past an estimate
		b.pending, b.shownAt = 0, time.Now()
	}
}

// Write counts bytes, for use with io.TeeReader.
func (b *Bar) Write(p []byte) (int, error) {
	b.Add(len(p))
	return len(p), nil
}

// Close takes the bar off the screen.
func (b *Bar) Close() {
	if b.bar != nil {
		_ = b.bar.Clear()
	}
}
