-- KEYS are as for a hold. ARGV: the real cost, which is at most the estimate. It leaves a receipt, so a repeat does nothing.
local call = redis.call('GET', KEYS[1])
if not call then return 0 elseif call == 'closed' then return 1 end
local unused = tonumber(string.match(call, '%d+')) - ARGV[1]
for i = 3, 5 do redis.call('INCRBY', KEYS[i], unused) end
local fullAt = redis.call('GET', KEYS[6])
if fullAt then redis.call('SET', KEYS[6], fullAt - unused * 60000 / 4e9, 'KEEPTTL') end
redis.call('ZREM', KEYS[2], KEYS[1])
redis.call('SET', KEYS[1], 'closed', 'PX', 35000)
return 1
