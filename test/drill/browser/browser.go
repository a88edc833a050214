// Package browser gives tests a real browser. It is apart from meshtest so that only they link its driver.
package browser

import (
	"context"
	"os/exec"
	"testing"

	"github.com/chromedp/chromedp"

	"atoll/test/drill/meshtest"
)

// Open starts a headless Chromium that can reach only 127.0.0.1, and returns the
// context of its tab. The test is skipped if there is none, or under -short.
func Open(t testing.TB) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs Debian's chromium on the PATH, and no -short")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*meshtest.Patience)
	t.Cleanup(cancel)
	ctx, quit := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path),
		chromedp.IgnoreCertErrors, chromedp.DisableGPU, chromedp.WSURLReadTimeout(meshtest.Patience),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(quit)
	ctx, _ = chromedp.NewContext(ctx)
	return ctx
}
