package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"atoll/internal/api/web"
	"atoll/internal/data/secret"
	"atoll/internal/node"
)

func TestOnlyAnAllowedOriginsPageUsesThePort(t *testing.T) {
	var pages [2]string
	for i := range pages {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<p>an app") }))
		defer server.Close()
		pages[i] = server.URL
	}
	cfg := node.Config{Site: "s", Secret: secret.First(), Listen: "127.0.0.1:0", RESP: "127.0.0.1:0", HTTP: "127.0.0.1:0", Password: password, Origins: []string{pages[0] + "/"}}
	first := runSecured(t, "a", cfg)
	cfg.Seeds = []string{first.ports["mesh"]}
	runSecured(t, "b", cfg)
	c, login := caller{t, "http://" + first.ports["http"], http.DefaultClient}, []string{"Authorization", "Bearer " + password}
	c.await(204, "", "PUT /v1/keys/beds", "12", login...)

	b := openTab(t)
	fetch := func(password string) string {
		return b.value(fmt.Sprintf(`fetch("%s/v1/keys/beds", {method: "PUT", body: location.origin, headers: {Authorization: "Bearer %s", "Idempotency-Key": crypto.randomUUID()}})
			.then((r) => r.status + " " + r.headers.has("Atoll-Session"), (error) => error.name)`, c.base, password))
	}
	b.do(chromedp.Navigate(pages[0]))
	got := []string{fetch(password), fetch("wrong")}
	b.do(chromedp.Navigate(pages[1]))
	if got = append(got, fetch(password)); fmt.Sprint(got) != "[204 true 401 false TypeError]" {
		t.Errorf("the pages got %q", got)
	}
	c.expect(403, "FORBIDDEN", "PUT /v1/keys/beds", "1", append(login, "Origin", pages[1])...)
	c.expect(200, pages[0], "GET /v1/keys/beds", "", login...)
}

func TestAnOriginIsAsABrowserSendsIt(t *testing.T) {
	for text, want := range map[string]string{"HTTPS://Board.example:443/": "https://board.example", "http://[::1]:8080": "http://[::1]:8080", "capacitor://localhost": "capacitor://localhost",
		"*": "", "null": "", "": "", "board.example": "", "https://*.example": "", "https://board.example/app": "", "https://me@board.example": ""} {
		if got, err := web.ParseOrigin(text); got != want || (err == nil) != (want != "") {
			t.Errorf("%q gives %q, %v", text, got, err)
		}
	}
}
