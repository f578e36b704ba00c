package command

import "testing"

// Logs hold these numbers, and Go clients send them. Add to the list, and change nothing in it.
func TestKindsKeepTheirNumbers(t *testing.T) {
	names := map[Kind]string{
		1: "th.add", 2: "th.debit", 3: "th.take", 4: "th.window", 5: "th.reserve", 6: "th.settle", 7: "cl.throttle",
		8: "get", 9: "set", 10: "setnx", 11: "getdel", 12: "del", 13: "exists", 14: "type", 15: "incrby",
		16: "expire", 17: "ttl", 18: "pttl", 19: "persist", 20: "th.forget",
		21: "declare", 22: "expect key", 23: "expect hold", 24: "expect id", 25: "put", 26: "th.inspect",
		27: "watch", 28: "expect version", 29: "th.slide", 30: "th.plan", 31: "th.account",

		32: "th.all", 33: "mget", 34: "mset", 35: "del", 36: "exists", 37: "multi", 38: "call", 39: "commit",
		40: "th.hold", 41: "th.close", 42: "th.spend",
		48: "th.once", 49: "numbered",
	}
	for kind := range Kind(len(shapes)) {
		switch name := shapes[kind].name; {
		case kind.IsOp() && kind.IsGroup():
			t.Errorf("kind %d is both an op and a group", kind)
		case name == "" && (kind.IsOp() || kind.IsGroup()):
			t.Errorf("kind %d has no row in shapes", kind)
		case name != names[kind]:
			t.Errorf("kind %d is %q, but this test has %q: a new kind takes an unused number, and is listed here", kind, name, names[kind])
		}
	}
}
