package resp

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var testLimits = Limits{Args: 4, ArgBytes: 40, CommandBytes: 80}

// parseAll feeds input in pieces, and describes each command or error.
func parseAll(t *testing.T, input string, piece int) (got []string) {
	p := Parser{Limits: testLimits}
	for len(input) > 0 {
		n := copy(p.Space(), input[:min(piece, len(input))])
		p.Filled(n)
		input = input[n:]
		if len(p.buf) > smallBuffer+testLimits.CommandBytes {
			t.Fatalf("the buffer grew to %d bytes", len(p.buf))
		}
		for args, err := p.Next(); args != nil || err != nil; args, err = p.Next() {
			if err == nil {
				got = append(got, fmt.Sprintf("%q", args))
				continue
			}
			got = append(got, err.Error())
			if _, fatal := errors.AsType[ProtocolError](err); fatal {
				return got
			}
		}
	}
	return got
}

func command(args ...string) string {
	var w Writer
	w.Array(len(args))
	for _, arg := range args {
		w.Text(arg)
	}
	return string(w.Buf)
}

var forty = strings.Repeat("x", 40)

var parseCases = map[string][]string{
	command("GET", "a\r\n", "") + command() + "\r\n" + command("PING"): {`["GET" "a\r\n" ""]`, `["PING"]`},
	`SET  "a\x41\n\"" 'it\'s' ""` + "\r\nPING\n":                       {`["SET" "aA\n\"" "it's" ""]`, `["PING"]`},

	command("a", strings.Repeat(command("DEL", "k"), 5000), "c") + "PING\n": {"argument too large", `["PING"]`},
	command("a", "b", "c", "d", "e") + "PING\n":                             {"too many arguments", `["PING"]`},
	command(forty, forty) + "PING\n":                                        {"command too large", `["PING"]`},
	"a b c d e\nPING\n":                                                     {"too many arguments", `["PING"]`},

	"*1\r\n$99999999999\r\n":  {"Protocol error: invalid bulk length"},
	"*1\r\n$-1\r\n":           {"Protocol error: invalid bulk length"},
	"*x\r\n":                  {"Protocol error: invalid multibulk length"},
	"*1\r\n:1\r\n":            {"Protocol error: expected '$', got ':'"},
	"*1\r\n$1\r\nabc":         {"Protocol error: expected CRLF after a bulk string"},
	forty + "\n":              {"Protocol error: too big inline request"},
	"GET \"a\n":               {errQuotes.Error()},
	"GET \"a\"b\n":            {errQuotes.Error()},
	"GET / HTTP/1.1\r\nDEL a": {errHTTP.Error()},
	"HOST: x\r\nDEL a\r\n":    {errHTTP.Error()},
}

func TestParser(t *testing.T) {
	for input, want := range parseCases {
		for _, piece := range []int{1, 3, len(input)} {
			if got := parseAll(t, input, piece); !slices.Equal(got, want) {
				t.Errorf("%.60q in pieces of %d: got %q, want %q", input, piece, got, want)
			}
		}
	}
}

// How the input is cut into reads must never matter.
func FuzzParser(f *testing.F) {
	for input := range parseCases {
		f.Add(input[:min(len(input), 200)], uint8(2))
	}
	f.Fuzz(func(t *testing.T, input string, piece uint8) {
		whole, cut := parseAll(t, input, len(input)), parseAll(t, input, 1+int(piece))
		if !slices.Equal(whole, cut) {
			t.Fatalf("whole gives %q, but pieces give %q", whole, cut)
		}
	})
}

func TestWriter(t *testing.T) {
	for resp3, want := range map[bool]string{
		false: "*2\r\n$1\r\nk\r\n$-1\r\n$1\r\nv\r\n:-3\r\n-ERR a  b\r\n",
		true:  "%1\r\n$1\r\nk\r\n_\r\n=5\r\ntxt:v\r\n:-3\r\n-ERR a  b\r\n",
	} {
		w := Writer{RESP3: resp3}
		w.Map(1)
		w.Value([]byte("k"), true)
		w.Value(nil, false)
		w.Verbatim("v")
		w.Int(-3)
		w.Error("ERR a\r\nb")
		if string(w.Buf) != want {
			t.Errorf("got %q, want %q", w.Buf, want)
		}
	}
}
