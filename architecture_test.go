// Package atoll holds only the tests that keep the code and the manual in step.
package atoll

import (
	"cmp"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// testBench matches the folders that are not the product.
	testBench = regexp.MustCompile(`^(test|scenarios|examples|internal/data/record/recordtest)(/|$)`)
	firstCell = regexp.MustCompile(`(?m)^\|[^|]*`)
	codeSpan  = regexp.MustCompile("`([^`]+)`")

	// The protocol may use none of these, or a simulated run would not replay.
	outsideImport = regexp.MustCompile(`^(net|net/http.*|os|os/.*|syscall|math/rand|golang.org/x/(sys|net)/.*)$`)
	outsideCall   = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|rand\.(N|Int.*|Uint.*|Float.*|Perm|Shuffle))$`)
)

// listedUnder gives the folders of the packages in the table under a heading, in order.
func listedUnder(t *testing.T, heading string) (dirs []string) {
	doc, err := os.ReadFile("docs/internals/architecture.md")
	_, section, found := strings.Cut(string(doc), "\n### "+heading+"\n")
	if !found {
		t.Fatalf("no heading %q: %v", heading, err)
	}
	section, _, _ = strings.Cut(section, "\n#")
	for _, cell := range firstCell.FindAllString(section, -1) {
		for _, name := range codeSpan.FindAllStringSubmatch(cell, -1) {
			if dir := name[1]; dir == "client" || strings.HasPrefix(dir, "cmd/") {
				dirs = append(dirs, dir)
			} else {
				dirs = append(dirs, "internal/"+dir)
			}
		}
	}
	return dirs
}

// productFiles parses the product's source, without its tests.
func productFiles(t *testing.T) map[string]*ast.File {
	files := map[string]*ast.File{}
	err := fs.WalkDir(os.DirFS("."), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && (name == ".git" || testBench.MatchString(name)):
			return fs.SkipDir
		case strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go"):
			files[name], err = parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func importsOf(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		paths = append(paths, strings.Trim(spec.Path.Value, `"`))
	}
	return paths
}

func TestImportsPointOneWay(t *testing.T) {
	order := append(listedUnder(t, "The process"), listedUnder(t, "The protocol")...)
	found := map[string]bool{}
	for name, file := range productFiles(t) {
		dir := path.Dir(name)
		place := slices.Index(order, dir)
		if found[dir] = true; place < 0 {
			t.Fatalf("docs/internals/architecture.md does not list %s", dir)
		}
		for _, imported := range importsOf(file) {
			switch other, ours := strings.CutPrefix(imported, "atoll/"); {
			case !ours:
			case testBench.MatchString(other):
				if dir != "cmd/atoll" {
					t.Errorf("%s imports %s, of the test bench", name, other)
				}
			case slices.Index(order, other) < place:
				t.Errorf("%s imports %s, which docs/internals/architecture.md does not list after it", name, other)
			}
		}
	}
	for _, dir := range order {
		if !found[dir] {
			t.Errorf("docs/internals/architecture.md lists %s, which has no code", dir)
		}
	}
}

func TestTheProtocolDoesNoIO(t *testing.T) {
	protocol := listedUnder(t, "The protocol")
	for name, file := range productFiles(t) {
		if !slices.Contains(protocol, path.Dir(name)) || name == "internal/storage/disk/os.go" || name == "internal/storage/disk/os_aio.go" {
			continue
		}
		for _, imported := range importsOf(file) {
			if outsideImport.MatchString(imported) {
				t.Errorf("%s imports %s", name, imported)
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if pkg, ok := node.X.(*ast.Ident); ok && outsideCall.MatchString(pkg.Name+"."+node.Sel.Name) {
					t.Errorf("%s uses %s.%s", name, pkg.Name, node.Sel.Name)
				}
			}
		}
	}
}

func TestTheFilesThatThePageNamesExist(t *testing.T) {
	doc, err := os.ReadFile("docs/internals/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`[\w/]+/\w+\.go`).FindAllString(string(doc), -1) {
		if _, err := os.Stat("internal/" + strings.TrimPrefix(name, "/internal/")); err != nil {
			t.Error(err)
		}
	}
}

// To make one, Linux can stop a process for seconds. See journal/bugs/huge-pages-froze-a-node.md.
// So nothing collapses pages, and the only way to the other advice is the first step of node.Run, when no port is open.
func TestARunningNodeAsksForNoHugePages(t *testing.T) {
	usedOnlyBy := map[string]string{"MADV_COLLAPSE": "nothing", "MADV_HUGEPAGE": "fillWithHugePages", "fillWithHugePages": "enlargeHeap", "enlargeHeap": "Run"}
	for name, file := range productFiles(t) {
		for _, decl := range file.Decls {
			var user *ast.Ident
			var firstStep ast.Stmt
			for node := range ast.Preorder(decl) {
				switch node := node.(type) {
				case *ast.FuncDecl:
					if user = node.Name; node.Body != nil && len(node.Body.List) > 0 {
						firstStep = node.Body.List[0]
					}
				case *ast.ValueSpec:
					user = cmp.Or(user, node.Names[0])
				case *ast.Ident:
					only, guarded := usedOnlyBy[node.Name]
					if guarded && node != user && (user == nil || user.Name != only || only == "Run" && node.Pos() != firstStep.Pos()) {
						t.Errorf("%s: %v uses %s", name, user, node.Name)
					}
				}
			}
		}
	}
}
