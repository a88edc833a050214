package stream

import (
	"bytes"
	"strconv"
)

// Pack joins words of any bytes into a text that people can still read, such as "4:what 4:fire ".
// It is the form of an entry's fields, and of a command on its way to a keeper.
func Pack[T []byte | string](words ...T) []byte {
	size := 0
	for _, word := range words {
		size += len(word) + len("65536: ")
	}
	b := make([]byte, 0, size)
	for _, word := range words {
		b = append(append(append(strconv.AppendInt(b, int64(len(word)), 10), ':'), word...), ' ')
	}
	return b
}

// Unpack is the reverse of Pack, and gives nil for any other text. The words point into it.
// The last space may be missing, as after a spreadsheet has trimmed it.
func Unpack(text []byte) [][]byte { return unpackInto(make([][]byte, 0, 8), text) }

func unpackInto(words [][]byte, text []byte) [][]byte {
	for len(text) > 0 {
		digits, rest, _ := bytes.Cut(text, []byte(":"))
		size, err := strconv.ParseUint(string(digits), 10, 32)
		if err != nil || size > uint64(len(rest)) || size < uint64(len(rest)) && rest[size] != ' ' {
			return nil
		}
		words, text = append(words, rest[:size:size]), rest[min(int(size)+1, len(rest)):]
	}
	return words
}
