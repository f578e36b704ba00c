package rights

// A level is how much a user may do under t:, by docs/reference/users.md.
type level int

const (
	nothing level = iota
	read
	spend
	admin
	adminOfAll
)

var users = []struct {
	name, rights string
	level        level
}{
	{"neighbour", "role: admin, prefixes: ['other:']", nothing},
	{"reader", "role: read, prefixes: ['t:']", read},
	{"spender", "role: spend, prefixes: ['t:'], plans: ['t:free']", spend},
	{"admin", "role: admin, prefixes: ['t:']", admin},
	{"owner", "role: read, prefixes: [], owns: ['t:']", admin},
	{"root", "role: admin", adminOfAll},
}

// needs lists commands by the least level that may run them. Semicolons part those on one line.
var needs = map[level]string{
	read: `GET t:k; MGET t:k t:j; EXISTS t:k; TYPE t:k; TTL t:k; PTTL t:k; EXPIRETIME t:k; PEXPIRETIME t:k; WATCH t:k
		TH.INSPECT t:k; TH.DEBIT t:k 0; TH.SPEND t:k 0 PLAN t:gold
		TH.BOOKS t: 0; TH.BOOKS t:k 0 EXACT; TH.TOP t: 1; TH.PLAN GET t:free
		TH.ACCOUNT GET t:c/k; TH.ACCOUNT LIST t: 0; TH.ACCOUNT LIST t:c/ 0 BELOW 5
		STRLEN t:k; GETRANGE t:k 0 1; DIGEST t:k
		HGET t:k f; HMGET t:k f; HGETALL t:k; HKEYS t:k; HVALS t:k; HLEN t:k; HEXISTS t:k f; HSTRLEN t:k f; HSCAN t:k 0
		LLEN t:k; LINDEX t:k 0; LRANGE t:k 0 1; SCARD t:k; SISMEMBER t:k m; SMISMEMBER t:k m; SMEMBERS t:k; SSCAN t:k 0
		ZCARD t:k; ZCOUNT t:k 0 1; ZSCORE t:k m; ZMSCORE t:k m; ZRANK t:k m; ZREVRANK t:k m; ZRANGE t:k 0 1; ZREVRANGE t:k 0 1
		ZRANGEBYSCORE t:k 0 1; ZREVRANGEBYSCORE t:k 1 0; ZLEXCOUNT t:k - +; ZRANGEBYLEX t:k - +`,
	spend: `TH.DEBIT t:k 1; TH.ADD t:k -1; DECR t:k; DECRBY t:k 1; INCRBY t:k -1; TH.SPEND t:k 1 PLAN t:free
		TH.TAKE t:k 1 9 60000; TH.WINDOW t:k 1 9 60000; TH.SLIDE t:k 1 9 60000; CL.THROTTLE t:k 9 9 60
		TH.RESERVE t:k t:h 1 60000; TH.SETTLE t:k t:h 1; TH.ALL DEBIT t:k 1; TH.HOLD t:h 60000 DEBIT t:k 1; TH.CLOSE t:h DEBIT t:k 1
		TH.CHARGE t:c/k cost 1; TH.BEGIN t:c/k id tokens 1; TH.END t:c/k ended tokens 1
		TH.ONCE t:id 60000 TH.DEBIT t:k 1`,
	admin: `TH.ADD t:k 1; INCR t:k; INCRBY t:k 1; DECRBY t:k -1; TH.SPEND t:k 1 PLAN t:gold; TH.FORGET t:id
		TH.LIST IDS t: 0; TH.LIST HOLDS t: 0; TH.PURGE IDS t: 0; TH.PURGE HOLDS t: 0; TH.PURGE BOOKS t: 0; TH.PURGE BOOKS t:k 0 EXACT
		TH.ACCOUNT SET t:c calls 9; TH.ACCOUNT DEL t:c/k; TH.GRANT t:c id 5; TH.REFUND t:c back 0; TH.PURGE ACCOUNTS t:gone 0
		SET t:k 1; SET t:k text; SETEX t:k 60 1; PSETEX t:k 60000 1; SETNX t:k 1; MSET t:k 1 t:j 1; MSETNX t:k 1; MSETEX 1 t:k 1
		GETDEL t:k; DEL t:k; UNLINK t:k; DELEX t:k; RENAME t:list t:j; RENAMENX t:list t:j
		EXPIRE t:k 60; PEXPIRE t:k 60000; EXPIREAT t:k 1; PEXPIREAT t:k 1; PERSIST t:k
		GETSET t:k 1; GETEX t:k EX 60; APPEND t:k 1; INCRBYFLOAT t:k 1.5; INCREX t:k BYINT 1
		HSET t:k f 1; HMSET t:k f 1; HSETNX t:k f 1; HDEL t:k f; HINCRBY t:k f -1; HINCRBYFLOAT t:k f -1.5
		LPUSH t:k e; RPUSH t:k e; LPUSHX t:k e; RPUSHX t:k e; LPOP t:k; RPOP t:k; LSET t:list 0 e; LTRIM t:k 0 1; LREM t:k 0 e
		SADD t:k m; SREM t:k m; SMOVE t:k t:j m; ZADD t:k 1 m; ZINCRBY t:k -1 m; ZREM t:k m; ZPOPMIN t:k; ZPOPMAX t:k
		ZREMRANGEBYSCORE t:k 0 1; ZREMRANGEBYLEX t:k - +; ZREMRANGEBYRANK t:k 0 1; ZUNIONSTORE t:k 1 t:j`,
	adminOfAll: `TH.PLAN SET t:new ALLOWANCE 1; TH.PLAN DEL t:gold; FLUSHDB; FLUSHALL; SCRIPT FLUSH; TH.PURGE PLANS t: 0
		TH.TIER SET t:tier calls 9; TH.CHARGE x:c; TH.ACCOUNT GET x:c; TH.ACCOUNT LIST x: 0
		MGET t:k x:k; EXISTS t:k x:k; DEL t:k x:k; MSET t:k 1 x:k 1; MSETNX t:k 1 x:k 1; MSETEX 2 t:k 1 x:k 1; WATCH t:k x:k
		RENAME t:list x:k; SMOVE t:k x:k m; ZUNIONSTORE t:k 1 x:k; TH.FORGET x:id; TH.ONCE x:id 60000 TH.DEBIT t:k 1
		TH.SPEND t:k 1 THEN x:k; TH.ALL DEBIT t:k 1 DEBIT x:k 1; TH.HOLD x:h 60000 DEBIT t:k 1; TH.CLOSE x:h DEBIT t:k 1`,
}

// forEverybody are the commands that name no key, show only the user's own, or are wrappers.
const forEverybody = `eval evalsha eval_ro evalsha_ro unwatch multi exec discard scan th.events dbsize hello auth quit ping echo select client command
	config info time th.deadline th.native cluster readonly readwrite sentinel role subscribe psubscribe unsubscribe punsubscribe`

const aDebit = `"checks":[{"op":"debit","key":"t:k","n":1}]`

// overHTTP spells the commands that the JSON API has, and atTheGate those that the gate has.
var overHTTP = map[string]string{
	"GET t:k":                       "GET /v1/get?key=t:k",
	"TH.INSPECT t:k":                "GET /v1/inspect?key=t:k",
	"TH.BOOKS t: 0":                 "GET /v1/books?prefix=t:",
	"TH.BOOKS t:k 0 EXACT":          "GET /v1/books?key=t:k",
	"TH.TOP t: 1":                   "GET /v1/top?prefix=t:&n=1",
	"TH.PLAN GET t:free":            "GET /v1/plan?name=t:free",
	"TH.PLAN DEL t:gold":            "DELETE /v1/plan?name=t:gold",
	"TH.PLAN SET t:new ALLOWANCE 1": `POST /v1/plan {"name":"t:new","allowance":1}`,
	"TH.ADD t:k 1":                  `POST /v1/add {"key":"t:k","n":1}`,
	"TH.ADD t:k -1":                 `POST /v1/add {"key":"t:k","n":-1}`,
	"TH.DEBIT t:k 0":                `POST /v1/debit {"key":"t:k","n":0}`,
	"TH.DEBIT t:k 1":                `POST /v1/debit {"key":"t:k","n":1}`,
	"TH.TAKE t:k 1 9 60000":         `POST /v1/take {"key":"t:k","n":1,"limit":9,"period_ms":60000}`,
	"TH.WINDOW t:k 1 9 60000":       `POST /v1/window {"key":"t:k","n":1,"limit":9,"period_ms":60000}`,
	"TH.SLIDE t:k 1 9 60000":        `POST /v1/slide {"key":"t:k","n":1,"limit":9,"period_ms":60000}`,
	"TH.RESERVE t:k t:h 1 60000":    `POST /v1/reserve {"key":"t:k","hold":"t:h","n":1,"ttl_ms":60000}`,
	"TH.SETTLE t:k t:h 1":           `POST /v1/settle {"key":"t:k","hold":"t:h","actual":1}`,
	"SET t:k 1":                     `POST /v1/set {"key":"t:k","value":1}`,
	"DEL t:k":                       `POST /v1/delete {"key":"t:k"}`,
	"TH.SPEND t:k 0 PLAN t:gold":    `POST /v1/spend {"key":"t:k","n":0,"plan":"t:gold"}`,
	"TH.SPEND t:k 1 PLAN t:free":    `POST /v1/spend {"key":"t:k","n":1,"plan":"t:free"}`,
	"TH.SPEND t:k 1 PLAN t:gold":    `POST /v1/spend {"key":"t:k","n":1,"plan":"t:gold"}`,
	"TH.SPEND t:k 1 THEN x:k":       `POST /v1/spend {"key":"t:k","n":1,"then":[{"key":"x:k"}]}`,
	"TH.ACCOUNT GET t:c/k":          "GET /v1/account?path=t:c/k",
	"TH.ACCOUNT GET x:c":            "GET /v1/account?path=x:c",
	"TH.ACCOUNT DEL t:c/k":          "DELETE /v1/account?path=t:c/k",
	"TH.ACCOUNT LIST t: 0":          "GET /v1/accounts?prefix=t:",
	"TH.ACCOUNT LIST x: 0":          "GET /v1/accounts?prefix=x:",
	"TH.ACCOUNT SET t:c calls 9":    `POST /v1/account?path=t:c {"calls":9}`,
	"TH.TIER SET t:tier calls 9":    `POST /v1/tier?name=t:tier {"calls":9}`,
	"TH.CHARGE t:c/k cost 1":        `POST /v1/charge {"path":"t:c/k","cost":1}`,
	"TH.CHARGE x:c":                 `POST /v1/charge {"path":"x:c"}`,
	"TH.BEGIN t:c/k id tokens 1":    `POST /v1/begin {"path":"t:c/k","id":"id","tokens":1}`,
	"TH.END t:c/k ended tokens 1":   `POST /v1/end {"path":"t:c/k","id":"ended","tokens":1}`,
	"TH.GRANT t:c id 5":             `POST /v1/grant {"customer":"t:c","id":"id","n":5}`,
	"TH.REFUND t:c back 0":          `POST /v1/refund {"customer":"t:c","id":"back","n":0}`,
	"TH.ALL DEBIT t:k 1":            `POST /v1/all {` + aDebit + `}`,
	"TH.HOLD t:h 60000 DEBIT t:k 1": `POST /v1/hold {"name":"t:h","ttl_ms":60000,` + aDebit + `}`,
	"TH.HOLD x:h 60000 DEBIT t:k 1": `POST /v1/hold {"name":"x:h","ttl_ms":60000,` + aDebit + `}`,
	"TH.CLOSE t:h DEBIT t:k 1":      `POST /v1/close {"name":"t:h",` + aDebit + `}`,
	"TH.CLOSE x:h DEBIT t:k 1":      `POST /v1/close {"name":"x:h",` + aDebit + `}`,
}

var atTheGate = map[string]string{
	"TH.CHARGE t:c/k cost 1":  "GET /v1/gate?op=charge&path=t:c/k&cost=1",
	"TH.CHARGE x:c":           "GET /v1/gate?op=charge&path=x:c",
	"TH.DEBIT t:k 1":          "GET /v1/gate?op=debit&key=t:k",
	"TH.TAKE t:k 1 9 60000":   "GET /v1/gate?op=take&key=t:k&limit=9&period_ms=60000",
	"TH.WINDOW t:k 1 9 60000": "GET /v1/gate?op=window&key=t:k&limit=9&period_ms=60000",
	"TH.SLIDE t:k 1 9 60000":  "GET /v1/gate?op=slide&key=t:k&limit=9&period_ms=60000",
}

const envoysRules = `
domain: t
descriptors:
  - {key: budget, rate_limit: {algorithm: budget, charge: always}}
  - {key: free, rate_limit: {algorithm: budget, charge: always, plan: "t:free"}}
  - {key: gold, rate_limit: {algorithm: budget, charge: always, plan: "t:gold"}}
  - {key: bucket, rate_limit: {algorithm: bucket, unit: minute, requests_per_unit: 9}}
  - {key: window, rate_limit: {unit: minute, requests_per_unit: 9}}
  - {key: sliding, rate_limit: {algorithm: sliding, unit: minute, requests_per_unit: 9}}
`

// fromEnvoy has a descriptor's key and its hits.
var fromEnvoy = map[string]struct {
	key  string
	hits int64
}{
	"TH.DEBIT t:k 0": {"budget", 0}, "TH.DEBIT t:k 1": {"budget", 1}, "TH.ADD t:k 1": {"budget", -1},
	"TH.SPEND t:k 1 PLAN t:gold": {"gold", 1}, "TH.SPEND t:k 1 PLAN t:free": {"free", 1},
	"TH.TAKE t:k 1 9 60000": {"bucket", 1}, "TH.WINDOW t:k 1 9 60000": {"window", 1}, "TH.SLIDE t:k 1 9 60000": {"sliding", 1},
}
