-- KEYS: the call, the list of deadlines, three budgets, a bucket of tokens, a window of requests.
-- ARGV: the estimate. It answers 1 if all five limits grant it, and otherwise takes nothing.
if redis.call('EXISTS', KEYS[1]) == 1 then return 1 end -- a repeat
local n, time = tonumber(ARGV[1]), redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
local left = redis.call('MGET', KEYS[3], KEYS[4], KEYS[5], KEYS[6], KEYS[7])
for i = 1, 3 do
  if tonumber(left[i] or 0) < n then return 0 end
end
-- The bucket is stored as the time at which it is full again.
local capacity, period = 4e9, 60000
local fullAt = math.max(tonumber(left[4] or 0), now) + n * period / capacity
if fullAt > now + period or tonumber(left[5] or 0) >= 2e6 then return 0 end
for i = 3, 5 do redis.call('DECRBY', KEYS[i], n) end
redis.call('SET', KEYS[6], fullAt, 'PX', period)
if redis.call('INCR', KEYS[7]) == 1 then redis.call('PEXPIRE', KEYS[7], period) end
-- Whoever gives lapsed holds back needs their keys and deadlines. No hold lapses in this load.
redis.call('SET', KEYS[1], n .. ' ' .. table.concat(KEYS, ' ', 3, 5))
redis.call('ZADD', KEYS[2], now + 60000, KEYS[1])
return 1
