package script

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// runOn runs a script with two keys, and with "other" as each argument.
func runOn(f format.Number, source string) command.Reply {
	m := quota.NewMachine(quota.Config{Chunks: 1})
	m.SetFormat(f)
	other := []byte("other")
	return new(Local).Run(m, new(Builder).Eval([]byte(source), [][]byte{[]byte("a"), []byte("b")}, [][]byte{other, other}, false), epoch)
}

func TestScriptsThatKeepToTheirKeysAreKnown(t *testing.T) {
	for source := range strings.Lines(`return 1
		local n = redis.call('INCR', KEYS[1]) if n == 1 then redis.pcall('expire', KEYS[1], tonumber(ARGV[1])) end return redis.sha1hex(n)
		local key, other = KEYS[1], KEYS[#KEYS] redis.call('RENAME', key, other) return redis.call('TIME')
		local key if ARGV[1] then key = KEYS[1] else key = ARGV[2] and KEYS[2] or KEYS[1] end return redis.call('HSET', key, unpack(ARGV))
		for i = 1, #KEYS do redis.call('DEL', KEYS[i]) end for _, key in ipairs(KEYS) do redis.call('GET', key) end
		return redis.call('TH.SPEND', KEYS[1], 1, 'PLAN', ARGV[1], 'THEN', KEYS[2], 'UPTO')
		local redis = redis return redis.call('MGET', unpack(KEYS))
		local function add(n, key) return redis.call('INCRBY', key, n) end local key = KEYS[1] return add(1, key) + add(2, KEYS[2])
		redis.call('MSET', KEYS[1], ARGV[1], KEYS[2], ARGV[2]) return redis.call('ZUNIONSTORE', KEYS[1], 2, KEYS[1], KEYS[2], 'WEIGHTS', 1, 2)
		return redis.call('TH.ONCE', KEYS[1], 100, 'TH.ALL', 'TAKE', KEYS[2], 1, 5, 1000, 'BURST', 5, 'RESERVE', KEYS[1], ARGV[1], 1, 100)`) {
		if ReachOf([]byte(source)) != DeclaredKeys {
			t.Errorf("%s is taken to roam", source)
		}
		if wanted := WantsOf(runOn(format.Eight, source)); wanted != nil {
			t.Errorf("%s wanted %s", source, wanted[0].Name)
		}
	}
}

// Each of these does use another key, so one that passed would lose its place in a pipeline.
func TestNoScriptHidesThatItRoams(t *testing.T) {
	for source := range strings.Lines(`redis.call('GET', 'other')
		redis.call('GET', ARGV[1])
		redis.call('GET', KEYS[1] .. 'x')
		redis.call('GET', 5)
		redis.call('GET', unpack(ARGV, 2))
		redis.call('DEL', KEYS[1], unpack(ARGV))
		redis.call('MSET', KEYS[1], unpack({1, 'other', 2}))
		redis.call('RENAME', KEYS[1], ARGV[1])
		redis.call('ZUNIONSTORE', KEYS[1], 2, KEYS[2], ARGV[1])
		redis.call('ZUNIONSTORE', KEYS[1], #ARGV, KEYS[2], ARGV[1])
		redis.call('TH.ONCE', ARGV[1], 100, 'INCR', KEYS[1])
		redis.call('TH.ONCE', KEYS[1], 100, 'INCR', ARGV[1])
		redis.call('TH.ONCE', KEYS[1], unpack({100, 'INCR', 'other'}))
		redis.call('TH.FORGET', ARGV[1])
		redis.call('TH.ALL', 'DEBIT', KEYS[1], 1, 'DEBIT', ARGV[1], 1)
		redis.call('TH.ALL', 'DEBIT', KEYS[1], unpack({1, 'DEBIT', 'other', 1}))
		redis.call('TH.SPEND', KEYS[1], 1, 'THEN', ARGV[1])
		redis.call('TH.SPEND', KEYS[1], 1, ('then'):upper(), ARGV[1])
		redis.call('TH.ONCE', KEYS[1], 100, 'TH.SPEND', KEYS[1], unpack({1, 'THEN', 'other'}))
		redis.call('TH.ALL', 'SPEND', KEYS[1], 1, 'THEN', ARGV[1], 'DEBIT', KEYS[2], 1)
		local name = 'DEL' redis.call(name, KEYS[1], ARGV[1])
		local key = KEYS[1] key = ARGV[1] redis.call('GET', key)
		local key = KEYS[3] or ARGV[1] redis.call('GET', key)
		local _, key = unpack(ARGV) redis.call('GET', key)
		for _, key in ipairs(ARGV) do redis.call('GET', key) end
		for key in ipairs(KEYS) do redis.call('GET', key) end
		local key = KEYS[1] for key = 1, 2 do redis.call('GET', key) end
		local function get(key) redis.call('GET', key) end get(KEYS[1]) get(ARGV[1])
		local function get(key) redis.call('GET', key) end get(KEYS[1]) pcall(get, ARGV[1])
		local function get(...) redis.call('GET', ...) end get(ARGV[1])
		local key = KEYS[1] ARGV[1]:gsub('.+', function(key) redis.call('GET', key) end)
		local t = {} function t.get(key) redis.call('GET', key) end t.get(ARGV[1])
		KEYS[1] = 'other' redis.call('GET', KEYS[1])
		table.insert(KEYS, 'other') redis.call('GET', KEYS[3])
		local _, t = ipairs(KEYS) t[1] = 'other' redis.call('GET', KEYS[1])
		local KEYS = ARGV redis.call('GET', KEYS[1])
		local function unpack() return 'other' end redis.call('GET', unpack(KEYS))
		local call = redis.call call('GET', 'other')
		local r = redis r.call('GET', 'other')
		redis['ca' .. 'll']('GET', 'other')
		pcall(redis.call, 'GET', 'other')
		_G.redis.call('GET', 'other')
		local t = {[{redis.call('GET', 'other')}] = 1}
		repeat until not redis.call('GET', 'other')
		return -#tostring(redis.call('GET', 'other'))`) {
		if reply := runOn(format.Eight, source); WantsOf(reply) == nil {
			t.Errorf("%s gave %v", source, reply)
		}
		if ReachOf([]byte(source)) != AnyKeys {
			t.Errorf("%s is taken to keep to its keys", source)
		}
	}
}

func TestAScriptCannotPretendToWantKeys(t *testing.T) {
	for _, ending := range []string{"return redis.error_reply", "error"} {
		if reply := runOn(format.Eight, "redis.call('INCR', KEYS[1]) "+ending+"('ERR"+textWanted+" 0:61')"); WantsOf(reply) != nil {
			t.Errorf("%v would be run again, though it has written", reply)
		}
	}
}

// A script stops at the first reply that it cannot use, and would then need a run for each key.
func TestOneRunFindsTheKeysOfAScriptThatUsesItsReplies(t *testing.T) {
	for number := range strings.Lines(`redis.call('INCR', key)
		redis.call('PTTL', key)
		redis.call('ZCARD', key)
		redis.call('HINCRBY', key, 'field', 1)
		#redis.call('HGETALL', key)
		#redis.call('MGET', KEYS[1], key)
		#redis.call('SET', key, 'text', 'PX', 100).ok
		redis.call('TH.TAKE', key, 1, 5, 1000)[2]
		redis.call('TH.RESERVE', key, 'hold', 0, 1000)[2]
		redis.call('TH.ONCE', key, 1000, 'INCR', KEYS[1])`) {
		reply := runOn(format.Eight, "local sum = 0 for i = 1, 256 do local key = 'key' .. i sum = sum + "+number+" end")
		if wanted := WantsOf(reply); len(wanted) != 256 {
			t.Errorf("%s found %d keys", strings.TrimSpace(number), len(wanted))
		}
	}
}
