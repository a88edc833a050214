package web_test

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"atoll/internal/api/web"
	"atoll/internal/data/status"
	"atoll/test/drill/meshtest"
)

// spec is the OpenAPI file, made strict: an answer may have no field that it leaves out.
var spec = sync.OnceValues(func() (*openapi3.T, error) {
	doc, err := openapi3.NewLoader().LoadFromFile("openapi.yaml")
	if err == nil {
		for _, schema := range doc.Components.Schemas {
			schema.Value.WithoutAdditionalProperties()
		}
	}
	return doc, err
})

func TestTheOpenAPIFileHasExactlyTheRoutes(t *testing.T) {
	doc, err := spec()
	meshtest.Must(t, err)
	meshtest.Must(t, doc.Validate(t.Context()))
	routes := web.Operations()
	for path, item := range doc.Paths.Map() {
		for method, operation := range item.Operations() {
			var query []string
			for _, p := range slices.Concat(item.Parameters, operation.Parameters) {
				if p.Value.In == openapi3.ParameterInQuery {
					query = append(query, p.Value.Name)
				}
			}
			pattern := method + " " + strings.Replace(path, "{key}", "{key...}", 1)
			if taken, ok := routes[pattern]; !ok || !slices.Equal(slices.Sorted(slices.Values(taken)), slices.Sorted(slices.Values(query))) {
				t.Errorf("%s: the file has %v, and the port %v (served: %v)", pattern, query, taken, ok)
			}
			delete(routes, pattern)
		}
	}
	if len(routes) > 0 {
		t.Errorf("not in the file: %v", routes)
	}
	for _, code := range status.Codes() {
		meshtest.Must(t, doc.Components.Schemas["Warning"].Value.VisitJSON(map[string]any{"code": code}))
	}
}

func checkAgainstSpec(t *testing.T, r *http.Response, body []byte) {
	t.Helper()
	doc, err := spec()
	meshtest.Must(t, err)
	for path, item := range doc.Paths.Map() {
		base, _, open := strings.Cut(path, "{")
		operation := item.GetOperation(r.Request.Method)
		if asked := r.Request.URL.Path; operation == nil || asked != path && !(open && strings.HasPrefix(asked, base)) {
			continue
		}
		described := operation.Responses.Status(r.StatusCode)
		if r.StatusCode >= 400 {
			described = cmp.Or(described, operation.Responses.Default())
		}
		kind := r.Header.Get("Content-Type")
		if described == nil || len(body) > 0 && described.Value.Content.Get(kind) == nil {
			t.Fatalf("%s %s: the OpenAPI file has no %d of type %q", r.Request.Method, path, r.StatusCode, kind)
		}
		if kind == "application/json" {
			meshtest.Must(t, described.Value.Content.Get(kind).Schema.Value.VisitJSON(decode[any](t, string(body))))
		}
	}
}
