package compat

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

var (
	snippets = regexp.MustCompile("(?s)\n```(go|python|js)\n(.*?)```")
	printed  = regexp.MustCompile(`(?m)(?:Println|print|console\.log)\(.*\);? +(?://|#) (.*)$`)
)

// Each program of the manual must print what its comments say.
func TestTheManualsProgramsRun(t *testing.T) {
	page, err := os.ReadFile("../../docs/clients.md")
	must(t, err)
	found := snippets.FindAllStringSubmatch(string(page), -1)
	expect(t, "the count of programs", len(found), 4)
	for _, snippet := range found {
		language, source := snippet[1], snippet[2]
		var want []string
		for _, line := range printed.FindAllStringSubmatch(source, -1) {
			want = append(want, line[1])
		}
		t.Run(language, func(t *testing.T) {
			meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
				var run []string
				switch source := strings.ReplaceAll(source, "6379", portOf(addr)); language {
				case "python":
					run = []string{python(t), "-c", source}
				case "js":
					run = []string{node(t), "--input-type=module", "--eval", source}
				case "go":
					run = []string{"go", "run", filepath.Join(t.TempDir(), "main.go")}
					must(t, os.WriteFile(run[2], []byte(source), 0o600))
				}
				expect(t, "the program", output(t, command(t, run[0], run[1:]...)), strings.Join(want, "\n"))
			})
		})
	}
}
