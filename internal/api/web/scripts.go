package web

import (
	"errors"
	"strings"
	"unicode/utf8"

	"atoll/client"
)

// runScript is EVAL.
func runScript(s *session) error {
	if err := unconditional(s.r); err != nil {
		return err
	}
	var request struct {
		Script string   `json:"script"`
		Keys   []string `json:"keys"`
		Args   []string `json:"args"`
	}
	if sound, err := s.decode(&request); err != nil {
		return err
	} else if !sound || request.Script == "" {
		return invalid(`the body must be {"script": "LUA", "keys": ["KEY"], "args": ["TEXT"]}; keys and args may be left out`)
	}
	command := []any{"EVAL", request.Script, len(request.Keys)}
	for _, text := range append(request.Keys, request.Args...) {
		command = append(command, text)
	}
	result, err := s.write(command...)
	if err != nil {
		return scriptProblem(err)
	}
	return s.reply(map[string]any{"result": asJSON(result)})
}

// scriptProblem keeps a script's own first word in the message. As a code it could say that nothing was written.
func scriptProblem(err error) error {
	if e, ok := errors.AsType[*client.ServerError](err); ok && e.Code != "ERR" && errors.Is(err, client.ErrRejected) && !errors.Is(err, client.ErrForbidden) {
		return invalid("%s", strings.TrimSpace(e.Code+" "+e.Message))
	}
	return err
}

// asJSON uses an object for each part of a script's reply that JSON has no value for.
func asJSON(reply any) any {
	switch reply := reply.(type) {
	case string:
		if !utf8.ValidString(reply) {
			return map[string][]byte{"base64": []byte(reply)}
		}
	case error:
		return map[string]string{"error": reply.Error()}
	case []any:
		items := make([]any, len(reply))
		for i, item := range reply {
			items[i] = asJSON(item)
		}
		return items
	}
	return reply
}
