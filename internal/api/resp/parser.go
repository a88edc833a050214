// Package resp reads Redis commands and writes Redis replies, in RESP2 and
// RESP3. It does no I/O, and its memory is bounded whatever a client declares.
package resp

import (
	"bytes"
	"errors"
)

// Limits bound one command.
type Limits struct {
	Args         int // arguments, with the command's name
	ArgBytes     int // bytes in one argument
	CommandBytes int // bytes in the whole command, as sent
	// Longer may be nil. It gives the limit for an argument that passes ArgBytes, by those before it.
	Longer func(before [][]byte) int
}

// A command that breaks a limit is skipped, and the next one is read as usual.
var (
	ErrTooManyArgs     = errors.New("too many arguments")
	ErrArgTooLarge     = errors.New("argument too large")
	ErrCommandTooLarge = errors.New("command too large")
)

// A ProtocolError means that the start of the next command cannot be found.
type ProtocolError string

func (e ProtocolError) Error() string { return "Protocol error: " + string(e) }

const (
	smallBuffer = 16 << 10
	maxDigits   = 10
	maxDeclared = 512 << 20 // as in Redis; a greater length is noise, not worth skipping
)

// A Parser splits a byte stream into commands. The caller reads into Space,
// reports that with Filled, and calls Next until it returns nothing.
type Parser struct {
	Limits Limits // may change between calls of Next

	buf        []byte
	start, end int // buf[start:end] is not yet parsed
	need       int // parsing again is pointless with fewer bytes than this
	args       [][]byte

	skipArgs, skipBytes int // what is left of a refused command
}

// Space is room for more input. It invalidates the arguments from Next.
func (p *Parser) Space() []byte {
	rest := p.buf[p.start:p.end]
	size := max(smallBuffer, len(rest)+smallBuffer/2)
	if size > len(p.buf) || len(rest) == 0 && len(p.buf) > size {
		if size > smallBuffer {
			size = max(size, min(2*size, p.Limits.CommandBytes+smallBuffer))
		}
		p.buf, p.args = make([]byte, size), nil
		copy(p.buf, rest)
	} else if p.start > 0 {
		copy(p.buf, rest)
	}
	p.start, p.end = 0, len(rest)
	return p.buf[p.end:]
}

// Filled adds the first n bytes of Space to the input.
func (p *Parser) Filled(n int) { p.end += n }

// Idle reports whether the input so far ends with a whole command, already returned.
func (p *Parser) Idle() bool { return p.start == p.end && p.skipArgs+p.skipBytes == 0 }

// Next returns the next command, or nil if it needs more input. The arguments
// are valid until the next call. After a ProtocolError the parser is unusable.
func (p *Parser) Next() (args [][]byte, err error) {
	for p.end-p.start >= max(1, p.need) {
		in := p.buf[p.start:p.end]
		p.need = 0
		var used int
		switch {
		case p.skipBytes > 0 || p.skipArgs > 0:
			used, err = p.skip(in)
		case in[0] == '*':
			args, used, err = p.array(in)
		default:
			args, used, err = p.inline(in)
		}
		p.start += used
		if len(args) > 0 {
			return args, nil
		}
		if err != nil || used == 0 {
			break
		}
	}
	return nil, err
}

// array parses a command sent as an array of bulk strings.
func (p *Parser) array(in []byte) (args [][]byte, used int, err error) {
	count, used, err := header(in, '*')
	if used == 0 {
		return nil, 0, err
	}
	if count > p.Limits.Args {
		p.skipArgs = count
		return nil, used, ErrTooManyArgs
	}
	p.args = p.args[:0]
	for ; count > 0; count-- {
		size, n, err := header(in[used:], '$')
		if n == 0 {
			return nil, 0, err
		}
		end := used + n + size + 2
		switch {
		case size > p.Limits.ArgBytes && (p.Limits.Longer == nil || size > p.Limits.Longer(p.args)):
			p.skipArgs = count
			return nil, used, ErrArgTooLarge
		case end > p.Limits.CommandBytes:
			p.skipArgs = count
			return nil, used, ErrCommandTooLarge
		case end > len(in):
			p.need = end
			return nil, 0, nil
		case in[end-2] != '\r' || in[end-1] != '\n':
			return nil, 0, ProtocolError("expected CRLF after a bulk string")
		}
		p.args = append(p.args, in[used+n:end-2:end-2])
		used = end
	}
	return p.args, used, nil
}

// skip discards a refused command piece by piece, without buffering it.
func (p *Parser) skip(in []byte) (used int, err error) {
	if p.skipBytes > 0 {
		used = min(p.skipBytes, len(in))
		p.skipBytes -= used
		return used, nil
	}
	size, used, err := header(in, '$')
	if used > 0 {
		p.skipArgs--
		p.skipBytes = size + 2
	}
	return used, err
}

// header parses a line such as "$12\r\n". It uses no bytes of a partial line.
func header(in []byte, mark byte) (length, used int, err error) {
	if len(in) == 0 {
		return 0, 0, nil
	}
	if in[0] != mark {
		return 0, 0, ProtocolError("expected '$', got '" + string(rune(in[0])) + "'")
	}
	var n int64
	i := 1
	for ; i < len(in) && i <= maxDigits && in[i]-'0' <= 9; i++ {
		n = n*10 + int64(in[i]-'0')
	}
	switch rest := in[i:]; {
	case i > 1 && n <= maxDeclared && len(rest) >= 2 && rest[0] == '\r' && rest[1] == '\n':
		return int(n), i + 2, nil
	case bytes.HasPrefix([]byte("\r"), rest):
		return 0, 0, nil
	case mark == '*':
		return 0, 0, ProtocolError("invalid multibulk length")
	}
	return 0, 0, ProtocolError("invalid bulk length")
}
