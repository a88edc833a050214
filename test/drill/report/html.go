package report

import (
	_ "embed"
	"html/template"
	"io"
	"strings"

	"atoll/internal/api/web/dashboard"
)

//go:embed report.html
var pageText string

// A mark is an event or a change of host, on a plot.
type mark struct {
	Time   float64 `json:"time"`
	Label  string  `json:"label"`
	Detail string  `json:"detail"`
}

// WriteHTML writes the report as one page that needs no other file.
func (r *Report) WriteHTML(out io.Writer) error {
	page, err := template.New("report").Funcs(template.FuncMap{"count": Count}).Parse(pageText)
	if err != nil {
		return err
	}
	var text strings.Builder
	r.Print(&text)
	events, hosts := []mark{}, []mark{}
	for i := 0; i < len(r.Events); i += max(1, countAlike(r.Events[i:])) {
		events = append(events, mark{r.Events[i].AtS, r.Events[i].Do, Describe(r.Events[i].Detail)})
	}
	for _, change := range r.HostChanges {
		hosts = append(hosts, mark{change.AtS, "host " + change.To, change.From + " → " + change.To})
	}
	css, script := dashboard.Plotting()
	return page.Execute(out, map[string]any{"Report": r, "Text": strings.TrimSpace(text.String()), "Events": events, "Hosts": hosts,
		"CSS": template.CSS(css), "Script": template.JS(script)})
}
