package server

import (
	"slices"
	"strconv"
	"strings"

	"atoll/internal/data/glob"
)

// This file holds what stock clients and tools send around their real work.

func (c *conn) ok([][]byte) { c.out.Status("OK") }

func (c *conn) echo(args [][]byte) { c.out.Bulk(args[1]) }

func (c *conn) ping(args [][]byte) {
	switch {
	case len(args) > 2:
		c.out.Error(arityError("ping"))
	case c.onlyListens():
		c.out.Array(2)
		c.out.Text("pong")
		c.out.Bulk(slices.Concat(args[1:]...))
	case len(args) == 1:
		c.out.Status("PONG")
	default:
		c.echo(args)
	}
}

func (c *conn) selectDB(args [][]byte) {
	if refusal := checkDB(args[1]); refusal != "" {
		c.out.Error(refusal)
	} else {
		c.out.Status("OK")
	}
}

func (c *conn) config(args [][]byte) {
	if named(args[1], "set") {
		c.configSet(args)
		return
	}
	if !named(args[1], "get") || len(args) < 3 {
		c.unknownSubcommand(args[1])
		return
	}
	settings := [][2]string{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"databases", "1"},
		{"maxclients", strconv.Itoa(c.server.cfg.MaxConnections)},
		{"maxmemory", "0"}, {"maxmemory-policy", "noeviction"}, {eventsSetting, c.server.eventClasses().String()},
		{"proto-max-bulk-len", strconv.Itoa(clientLimits.ArgBytes)}, {"save", ""}, {"timeout", "0"},
		{slowSetting, strconv.FormatInt(c.server.slow.micros.Load(), 10)}, {slowLengthSetting, strconv.FormatInt(c.server.slow.length.Load(), 10)},
	}
	settings = slices.DeleteFunc(settings, func(setting [2]string) bool {
		return !slices.ContainsFunc(args[2:], func(pattern []byte) bool {
			return glob.Match(strings.ToLower(string(pattern)), []byte(setting[0]))
		})
	})
	c.out.Map(len(settings))
	for _, setting := range settings {
		c.textField(setting[0], setting[1])
	}
}

// describe answers COMMAND.
func (c *conn) describe(args [][]byte) {
	chosen := commands
	if len(args) > 2 {
		chosen = nil
		for _, name := range args[2:] {
			chosen = append(chosen, find(name))
		}
	}
	switch {
	case len(args) == 1 || named(args[1], "info"):
		c.out.Array(len(chosen))
		for _, cmd := range chosen {
			c.commandInfo(cmd)
		}
	case named(args[1], "docs"):
		chosen = slices.DeleteFunc(slices.Clone(chosen), func(cmd *command) bool { return cmd == nil })
		c.out.Map(len(chosen))
		for _, cmd := range chosen {
			c.out.Text(cmd.name)
			c.out.Map(2)
			c.textField("summary", cmd.summary)
			c.textField("group", "generic")
		}
	case named(args[1], "count") && len(args) == 2:
		c.out.Int(int64(len(commands)))
	case named(args[1], "list") && len(args) == 2:
		c.out.Array(len(commands))
		for _, cmd := range commands {
			c.out.Text(cmd.name)
		}
	default:
		c.unknownSubcommand(args[1])
	}
}

func (c *conn) commandInfo(cmd *command) {
	if cmd == nil {
		c.out.Null()
		return
	}
	flag, firstKey := "fast", int64(0)
	if cmd.lastKey != 0 {
		flag, firstKey = "readonly", 1
	}
	if cmd.kind == write {
		flag = "write"
	} else if cmd.kind == read {
		flag = "readonly"
	}
	lastKey, step := int64(cmd.lastKey), firstKey
	if cmd.name == "mset" || cmd.name == "msetnx" {
		firstKey, lastKey, step = 1, -1, 2
	}
	c.out.Array(10)
	c.out.Text(cmd.name)
	c.out.Int(int64(cmd.arity))
	c.out.Set(1)
	c.out.Status(flag)
	c.out.Int(firstKey)
	c.out.Int(lastKey)
	c.out.Int(step)
	categories := slices.DeleteFunc(slices.Sorted(slices.Values(catalogue()[cmd.name])), func(group string) bool { return group[0] != '@' })
	c.out.Set(len(categories))
	for _, category := range categories {
		c.out.Status(category)
	}
	for range 3 { // tips, key specifications, subcommands
		c.out.Set(0)
	}
}

func (c *conn) unknownSubcommand(name []byte) {
	c.out.Error(subcommandError(name))
}

func subcommandError(name []byte) string {
	return "ERR unknown subcommand or wrong number of arguments for '" + excerpt(name) + "'"
}
