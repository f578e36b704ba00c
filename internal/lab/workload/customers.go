package workload

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// This file loads a stream of accounts, and reads its customers back.

func (s *Stream) tierName(level int) string { return s.Prefix + strconv.Itoa(level) }

// tierCommands set one tier for each level, the lowest first, since each names the next as its members.
func (s *Stream) tierCommands() (commands [][]string) {
	for i, options := range slices.Backward(s.Tiers) {
		args := []string{"TH.TIER", "SET", s.tierName(i + 1)}
		for _, name := range slices.Sorted(maps.Keys(options)) {
			args = append(args, name, strconv.FormatInt(options[name], 10))
		}
		if i+1 < len(s.Tiers) {
			args = append(args, "members", s.tierName(i+2))
		}
		commands = append(commands, args)
	}
	return commands
}

func (p *plan) encodeCustomer(out []byte, index uint32) []byte {
	return AppendCommand(out, "TH.ACCOUNT", "SET", string(p.appendKey(nil, 0, index)), "tier", p.tierName(1))
}

func (p *plan) encodeGrant(out []byte, index uint32) []byte {
	return AppendCommand(out, "TH.GRANT", string(p.appendKey(nil, 0, index)), "initial", strconv.FormatInt(p.Initial, 10))
}

func (p *plan) encodeLook(out []byte, index uint32) []byte {
	return AppendCommand(out, "TH.ACCOUNT", "GET", string(p.appendKey(nil, 0, index)))
}

// loadCustomers reads them back too, since an earlier run with this id may have left totals.
func (r *run) loadCustomers(ctx context.Context) ([]Tally, error) {
	for _, encode := range []func(*plan, []byte, uint32) []byte{(*plan).encodeCustomer, (*plan).encodeGrant} {
		accepted := func(_ *plan, _ uint32, reply *frame, _ []byte, _ *Tally) bool { return reply.kind != '-' }
		if _, err := r.sweep(ctx, sweep{stage: "loading", covers: (*Stream).isOfAccounts, encode: encode, take: accepted}); err != nil {
			return nil, err
		}
	}
	return r.sweep(ctx, sweep{stage: "loading", covers: (*Stream).isOfAccounts, encode: (*plan).encodeCount, take: (*plan).takeCount})
}

// takeCustomer tallies a reply to TH.ACCOUNT GET, and checks what must hold of each customer by itself.
func (p *plan) takeCustomer(index uint32, raw []byte, tally *Tally) {
	numbers := map[string]int64{}
	flatten(raw, "", numbers)
	total := func(name string) int64 { return numbers["/totals/"+name] }
	tally.add(index, -total("tokens"))
	tally.Requests[index%auditGroups] += total("requests")
	_, exists := numbers["/totals/tokens"]
	for _, rule := range []struct {
		what      string
		got, want int64
	}{
		{"totals", bit(exists), 1},
		{"paid in all", total("from_allowance") + total("from_promotions") + total("from_balance"), p.Price * total("tokens")},
		{"topped_up", total("topped_up"), p.Initial},
		{"balance", numbers["/balance"], total("topped_up") + total("refunded") - total("from_balance")},
		{"promoted", total("promoted"), 0},
		{"from_promotions", total("from_promotions"), 0},
		{"expired", total("expired"), 0},
		{"promotions", numbers["/promotions#"], 0},
		{"refunded", total("refunded"), 0},
		{"units", total("units"), 0},
	} {
		if rule.got != rule.want {
			tally.note(fmt.Sprintf("%s has %s: %d, and not %d", p.appendKey(nil, 0, index), rule.what, rule.got, rule.want))
			return
		}
	}
}

// flatten stores the integers of one whole RESP2 value under their paths, such as /totals/tokens, and returns what follows it.
// An item of an array is named by the string before it. An array's length is under its path and a #.
func flatten(data []byte, path string, numbers map[string]int64) (text, rest []byte) {
	line, rest, _ := bytes.Cut(data, []byte("\r\n"))
	n, _ := parseInt(line[1:])
	switch line[0] {
	case ':':
		numbers[path] = n
	case '$':
		if n >= 0 {
			return rest[:n], rest[n+2:]
		}
	case '*':
		numbers[path+"#"] = n
		for range n {
			text, rest = flatten(rest, path+"/"+string(text), numbers)
		}
	}
	return nil, rest
}
