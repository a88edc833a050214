package server

import (
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

var hashCommands = []*command{
	writing("hset", -4, eachMember(record.TypeHash, 2, record.Op{Kind: record.Set}), addedRows, "Sets fields of a hash, and counts the new ones."),
	writing("hmset", -4, eachMember(record.TypeHash, 2, record.Op{Kind: record.Set}), &wording{'+', func(c *conn, _ []record.Result) { c.ok(nil) }}, "Is HSET, but answers OK."),
	writing("hsetnx", 4, eachMember(record.TypeHash, 2, record.Op{Kind: record.Set, Cond: record.IfAbsent}), addedRows, "Sets a field that has no value."),
	writing("hdel", -3, eachMember(record.TypeHash, 1, record.Op{Kind: record.Del}), appliedRows, "Deletes fields."),
	writing("hgetdel", -5, takeFieldOps, takenFields, "Deletes a count of FIELDS, and returns their values."),
	writing("hincrby", 4, countFieldOps, countedField, "Adds to a field.").unrepeatable(),
	writing("hincrbyfloat", 4, floatFieldOps, floatField, "Adds to a field that need not be a whole number.").unrepeatable(),
	reading("hget", 3, pickNamed(record.TypeHash, collection.Values), showFirst((*conn).memberValue), "Returns a field's value."),
	reading("hmget", -3, pickNamed(record.TypeHash, collection.Values), showEach((*conn).memberValue), "Returns the values of several fields."),
	reading("hexists", 3, pickNamed(record.TypeHash, collection.Names), showFirst((*conn).presence), "Says whether a field has a value."),
	reading("hstrlen", 3, pickNamed(record.TypeHash, collection.Values), showFirst(func(c *conn, m *collection.Member) { c.out.Int(int64(len(m.Value))) }), "Returns the length of a field's value."),
	reading("hlen", 2, pickAll(record.TypeHash, collection.OnlyCount), showCount, "Counts the fields."),
	reading("hkeys", 2, pickAll(record.TypeHash, collection.Names), showEach((*conn).memberName), "Lists the fields, in byte order."),
	reading("hvals", 2, pickAll(record.TypeHash, collection.Values), showEach((*conn).memberValue), "Lists the values of the fields."),
	reading("hgetall", 2, pickAll(record.TypeHash, collection.Values), showFields, "Returns every field with its value."),
	reading("hrandfield", -2, pickRandom(record.TypeHash, "withvalues"), showRandom(record.TypeHash), "Returns any field, or a count of them. Option: WITHVALUES."),
	scanning("hscan", record.TypeHash, "novalues", "Lists fields and values in pages. Options: MATCH, COUNT, NOVALUES."),
}

func showFields(c *conn, _ [][]byte, found *collection.Found) {
	c.out.Map(len(found.Members))
	c.each(found, (*conn).memberName, (*conn).memberValue)
}

func countFieldOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	amount, ok := record.ParseInt(args[3])
	if !ok {
		return nil, errNotInteger
	}
	return eachMember(record.TypeHash, 1, record.Op{Kind: record.Incr, Delta: amount})(ops, args[:3])
}

func floatFieldOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	if amount, ok := record.ParseFloat(args[3]); !ok {
		return nil, errNotFloat
	} else if amount.IsInf() {
		return nil, "ERR value is NaN or Infinity"
	}
	return eachMember(record.TypeHash, 2, record.Op{Kind: record.AddFloat})(ops, args)
}

// takeFieldOps reads: key FIELDS count field...
func takeFieldOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	if n, ok := record.ParseInt(args[3]); !ok {
		return nil, errNotInteger
	} else if n != int64(len(args)-4) {
		return nil, "ERR numfields should be greater than 0 and match the provided number of fields"
	}
	return eachMember(record.TypeHash, 1, record.Op{Kind: record.Del, WantOld: true})(ops, slices.Concat(args[:2], args[4:]))
}

var (
	countedField = &wording{':', func(c *conn, results []record.Result) {
		switch r := results[len(results)-1]; r.Status {
		case record.NotInteger:
			c.out.Error("ERR hash value is not an integer")
		case record.Overflow:
			c.out.Error(errOverflow)
		default:
			c.out.Int(r.Number)
		}
	}}
	floatField = &wording{'$', func(c *conn, results []record.Result) {
		if results = results[len(results)-1:]; results[0].Status == record.NotFloat {
			c.out.Error("ERR hash value is not a float")
		} else {
			newFloat.write(c, results)
		}
	}}
	takenFields = &wording{'*', func(c *conn, results []record.Result) {
		c.out.Array(len(results) - 1)
		for _, r := range results[1:] {
			c.out.Value(r.Old, r.Existed)
		}
	}}
)
