package atoll

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	headingLine = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
	pageLink    = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	// Comments, messages and help name a page by its path from the root.
	pageMention = regexp.MustCompile(`\b((?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?)`)
	sourceName  = regexp.MustCompile(`\.(go|py|js|html|yaml|service|txt)$|(^|/)(run|build)$`)
)

// leadsSomewhere reports whether a file exists, and has a heading for the anchor if there is one.
func leadsSomewhere(tree fs.FS, name, anchor string) bool {
	if _, err := fs.Stat(tree, name); err != nil || anchor == "" {
		return err == nil
	}
	page, _ := fs.ReadFile(tree, name)
	headings := headingLine.FindAllStringSubmatch(codeBlock.ReplaceAllString(string(page), ""), -1)
	return slices.ContainsFunc(headings, func(heading []string) bool {
		return anchor == strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
	})
}

// deadLinks lists the links of pages, and the mentions of pages in source, that lead nowhere.
func deadLinks(t *testing.T, tree fs.FS) (dead []string) {
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		isPage := strings.HasSuffix(name, ".md")
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", ".venv", "node_modules", "dist"}, entry.Name()):
			return fs.SkipDir
		case !entry.Type().IsRegular() || name == "manual_test.go" || !isPage && !sourceName.MatchString(name):
			return nil
		}
		text, err := fs.ReadFile(tree, name)
		links, from := pageMention, "."
		if isPage {
			text = codeSpan.ReplaceAll(codeBlock.ReplaceAll(text, nil), nil)
			links, from = pageLink, path.Dir(name)
		}
		for _, link := range links.FindAllSubmatch(text, -1) {
			file, anchor, _ := strings.Cut(string(link[1]), "#")
			target := name
			if file != "" {
				target = path.Join(from, file)
			}
			if !leadsSomewhere(tree, target, anchor) {
				dead = append(dead, fmt.Sprintf("%s: %s", name, link[1]))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return dead
}

func TestNoLinkIsDead(t *testing.T) {
	packaged := t.TempDir()
	if out, err := exec.Command("packaging/manual", packaged).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for name, dir := range map[string]string{"the repository": ".", "the packaged manual": packaged} {
		for _, link := range deadLinks(t, os.DirFS(dir)) {
			t.Errorf("%s has a dead link in %s", name, link)
		}
	}
}

func TestDeadLinksAreFound(t *testing.T) {
	got := deadLinks(t, fstest.MapFS{
		"docs/a.md": {Data: []byte("# A node's `ID`\n```sh\n# comment\n```\n[1](#a-nodes-id) [2](#comment) [3](b.md) [4](../main.go) [5](https://example.com)\n")},
		"main.go":   {Data: []byte(`const help = "See docs/a.md#a-nodes-id, docs/a.md#gone and docs/b.md."`)},
	})
	if want := []string{"docs/a.md: #comment", "docs/a.md: b.md", "main.go: docs/a.md#gone", "main.go: docs/b.md"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTheInternalsNameOnlyFilesThatExist(t *testing.T) {
	var files []string
	for _, dir := range []string{".", "*", "*/*", "*/*/*", "*/*/*/*"} {
		found, _ := filepath.Glob(dir + "/*.go")
		files = append(files, found...)
	}
	pages, _ := filepath.Glob("docs/internals/*.md")
	for _, page := range pages {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile("`([\\w/]+\\.go)`").FindAllStringSubmatch(string(text), -1) {
			if !slices.ContainsFunc(files, func(file string) bool { return strings.HasSuffix("/"+file, "/"+name[1]) }) {
				t.Errorf("%s names %s, which does not exist", page, name[1])
			}
		}
	}
}
