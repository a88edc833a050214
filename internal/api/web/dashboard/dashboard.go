// Package dashboard holds the operator's page. It is plain HTML, CSS and
// JavaScript modules, with no build step and nothing from another host.
package dashboard

import (
	"embed"
	"regexp"
)

// Files is the page, as index.html, and what it loads, under assets/.
//
//go:embed index.html assets
var Files embed.FS

var importLine = regexp.MustCompile(`(?m)^import .*$`)

// Plotting is the page's style sheet and its plot function as one module, for a file that must stand alone.
func Plotting() (css, script string) {
	asset := func(name string) string {
		data, _ := Files.ReadFile("assets/" + name) // built in
		return string(data)
	}
	return asset("base.css"), asset("dom.js") + importLine.ReplaceAllString(asset("plot.js"), "")
}
