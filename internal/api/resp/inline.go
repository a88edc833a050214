package resp

import (
	"bytes"
	"strconv"
	"strings"
)

const (
	errHTTP   = ProtocolError("this port speaks the Redis protocol, not HTTP")
	errQuotes = ProtocolError("unbalanced quotes in request")
	spaces    = " \t\r\v\f"
)

// inline parses a command typed as one line. A line that is too long ends the
// connection: skipping it could hide the first line of an HTTP request.
func (p *Parser) inline(in []byte) (args [][]byte, used int, err error) {
	limit := min(p.Limits.ArgBytes, p.Limits.CommandBytes)
	end := bytes.IndexByte(in[:min(len(in), limit)], '\n')
	if end < 0 {
		if len(in) >= limit {
			return nil, 0, ProtocolError("too big inline request")
		}
		return nil, 0, nil
	}
	line := bytes.Trim(in[:end], spaces)
	if isHTTP(line) {
		return nil, 0, errHTTP
	}
	p.args = p.args[:0]
	for len(line) > 0 {
		if len(p.args) == p.Limits.Args {
			return nil, end + 1, ErrTooManyArgs
		}
		var arg []byte
		if arg, line, err = word(line); err != nil {
			return nil, 0, err
		}
		p.args = append(p.args, arg)
		line = bytes.TrimLeft(line, spaces)
	}
	return p.args, end + 1, nil
}

// isHTTP spots a request line or a Host header. A web page can make a browser
// post to a loopback port, and the lines of the body would run as commands.
func isHTTP(line []byte) bool {
	last := line[bytes.LastIndexByte(line, ' ')+1:]
	return len(last) == len("HTTP/1.1") && bytes.HasPrefix(last, []byte("HTTP/")) ||
		bytes.EqualFold(line[:min(len(line), 5)], []byte("host:"))
}

// word takes one argument off line, and unquotes it in place.
func word(line []byte) (arg, rest []byte, err error) {
	arg = line[:0]
	var quote byte
	for len(line) > 0 {
		c, n := line[0], 1
		switch {
		case quote == 0 && isSpace(c):
			return arg, line, nil
		case quote == 0 && (c == '"' || c == '\''):
			quote, line = c, line[1:]
			continue
		case quote != 0 && c == quote:
			if len(line) > 1 && !isSpace(line[1]) {
				return nil, nil, errQuotes
			}
			return arg, line[1:], nil
		case quote != 0 && c == '\\' && len(line) > 1 && (quote == '"' || line[1] == '\''):
			c, n = unescape(line)
		}
		arg, line = append(arg, c), line[n:]
	}
	if quote != 0 {
		return nil, nil, errQuotes
	}
	return arg, nil, nil
}

// unescape decodes the backslash sequence that starts s, and gives its length.
func unescape(s []byte) (c byte, n int) {
	if s[1] == 'x' && len(s) >= 4 {
		if v, err := strconv.ParseUint(string(s[2:4]), 16, 8); err == nil {
			return byte(v), 4
		}
	}
	if i := strings.IndexByte("nrtba", s[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return s[1], 2
}

func isSpace(c byte) bool { return strings.IndexByte(spaces, c) >= 0 }
