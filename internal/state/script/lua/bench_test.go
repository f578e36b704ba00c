package lua

import (
	"bytes"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const tokenBucket = `
local capacity, rate, cost = tonumber(ARGV[1]), tonumber(ARGV[2]), tonumber(ARGV[3])
local time = redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
local state = redis.call('HMGET', KEYS[1], 'tokens', 'at')
local tokens, at = tonumber(state[1]) or capacity, tonumber(state[2]) or now
tokens = math.min(capacity, tokens + math.max(now - at, 0) * rate / 1000)
redis.call('HSET', KEYS[1], 'tokens', tokens - cost, 'at', now)
redis.call('PEXPIRE', KEYS[1], 600000)
return {1, math.floor(tokens - cost), 0}`

// BenchmarkLimiter leaves out the commands themselves.
func BenchmarkLimiter(b *testing.B) {
	pair := func(first, second string) command.Reply {
		return command.AppendBulk(command.AppendBulk(command.AppendArray(nil, 2), []byte(first)), []byte(second))
	}
	replies := map[string]command.Reply{
		"TIME": pair("1800000000", "123456"), "HMGET": pair("99999.125", "1800000000001"),
		"HSET": command.AppendInt(nil, 0), "PEXPIRE": command.AppendInt(nil, 1),
	}
	in, source, words := New(), []byte(tokenBucket), bytes.Fields([]byte("limit:1 1000000 7 1"))
	b.ReportAllocs()
	for b.Loop() {
		result := in.Run(Caller{}, source, words[:1], words[1:], func(args [][]byte) (command.Reply, bool) { return replies[string(args[0])], false })
		if result.Reply.Code() != 0 {
			b.Fatal(result.Reply)
		}
	}
}
