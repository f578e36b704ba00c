package differential

import (
	"regexp"
	"strings"
)

func choices(text string) []string { return strings.Split(strings.TrimSpace(text), "\n") }

// grammar makes Lua. In each rule, the choices without a <rule> end the recursion. It
// leaves out what Lua does not define: the order of pairs, the length of a list with
// holes, the order of equal elements after a sort, and addresses. Adding 0 hides -0, which a
// function may take for its constant 0.
var grammar = map[string][]string{
	"statement": choices(`
a = <number>
b = <number>
s = <string>
v = <any>
a, b = b, a
a, b = <number>, <number>
a, s, v = <number>, <string>
v, r.x, r.y = r.y, v, r.x
r.x = <any>
r[<string>] = <any>
t[#t + 1] = <number>
t[1], t[2] = t[2], t[1]
table.insert(t, <number>)
table.insert(t, 1, <number>)
if #t > 3 then show(table.remove(t, <small>)) end
show(<any>)
show(<any>, <call>)
show(<call>)
show(pcall(function() return <call> end))
show(pcall(function() <statement> return <wild> end))
show(pcall(function() <statement> error(<string>) end))
show(xpcall(function() return <wild> end, function(e) a = a + 1 return 'handled' end))
local a = <number> show(a)
local s, v = <string>, <any> show(s, v)
if <any> then <statement> end
if <bool> then <statement> elseif <bool> then <statement> else <statement> end
for i = <small>, <small> do a = a + i <statement> end
for i = '3', 1, -1 do <statement> if <bool> then break end end
for i, x in ipairs({<number>, <string>}) do show(i, x) <statement> end
do local n = 0 while n < 2 and <any> do n = n + 1 <statement> end end
do local n = 0 repeat local m = n + 1 n = m <statement> until m > 1 or <bool> end
do local fs = {} for i = 1, 3 do local n = i fs[i] = function() n = n + a return n end <statement> end show(fs[1](), fs[1](), fs[3]()) end
do local function f(n, ...) if n == 0 then return select('#', ...), ... end return f(n - 1, <any>, ...) end show(f(2)) end
do local o = {n = <number>} function o:add(n) self.n = self.n + n return self end show(o:add(<number>):add(1).n) end
do local o = setmetatable({}, {__index = function(_, k) return k end, __newindex = r}) o.x = <any> show(o[<string>], r.x) end
do local o = setmetatable({}, {__concat = function() return 'joined' end, __add = function() return 7 end}) show(<string> .. o .. <number>, <number> + o, '1' + o) end
do local u = {<number>, k = <call>, <number>, [<string>] = <number>} show(u[1], u[2], u[3], u.k) end
do local u = {<any>, <call>} show(u[1], u[2], u[3]) end
do local fs = {} <loop> local x, y, z = 7, 8, 9 for _, f in ipairs(fs) do show(f()) end end
if <any> then else <statement> end
do local p, q = <plain>, <plain> p = <logic> q = <logic> show(p, q, <logic>) end
do local p, q = <plain>, <plain> local w = <logic> r.x = <logic> show(w, p, q, ({<logic>, k = <logic>}).k) end
do local p, q = <plain>, <plain> if <logic> then show(1) elseif <logic> then show(2) end while <logic> do show(3) break end show(p, q) end
show((function(p, q) return <logic>, <logic>, p, q end)(<plain>, <plain>))
do local p, q = <plain>, <plain> a = (<logic> and a or 2) + a s = tostring(<logic>) .. s p = {p, <logic>} show(p[1], p[2]) end
v = <any> and <any> or <any>
r.y = not (<any> or <any>) and <any>
do local p, q, w = <any>, <call> show(p, q, w) end
show((function(x, ...) local y = ... x = x or y <statement> return x, ... end)(<any>, <call>))
for x, y in string.gmatch(<string>, <pattern>) do show(x, y) end`),
	"plain": {"nil", "false", "true", "0", "'x'"},
	"logic": {
		"p", "q", "v", "r.y", "nil", "false", "true", "1", "<plain>", "not <logic>", "(<logic>)", "(<logic> == <logic>)", "(<logic> ~= <logic>)", "(a < b)",
		"<logic> and <logic>", "<logic> or <logic>", "(<logic> and <logic>)", "(<logic> or <logic>)", "(<logic> or <logic>) and <logic> or <logic>",
	},
	"loop": choices(`
for i = 1, 3 do local n = i <capture> end
for i, n in ipairs({4, 5, 6}) do <capture> <capture> end
do local i = 0 while i < 3 do i = i + 1 local n = i <capture> end end
do local i = 0 repeat i = i + 1 local n = i <capture> until n > 2 end
local i, n = 1, 2 fs[1] = function() return n end`),
	"capture": choices(`
fs[#fs + 1] = function() n = n + 1 return i, n end
if i == 2 then break end
if i == 2 then local m = i fs[#fs + 1] = function() return m end break end
do local m = i * 10 fs[#fs + 1] = function() m = m + 1 return m end <capture> end
if <bool> then <capture> else <capture> end`),
	"any": choices(`
v
nil
r.x
false
<number>
<string>
<bool>
(<any> and <any>)
(<any> or <any>)
(<bool> and <any> or <any>)
(<call>)`),
	"wild": choices(`
v.x
<any> + <any>
<any> .. <any>
<any> < <any>
<any> % <any>
#(<any>)
(<any>)()
math.floor(<any>)
string.rep(<any>, 2)`),
	"bool": choices(`
true
(a < b)
(not <any>)
(<any> == <any>)
(<any> ~= <any>)
(<number> <= <number>)
(<number> > <number>)
(<string> < <string>)
(<bool> and <bool>)
(<bool> or <bool>)`),
	"small": choices("1\n2\n3\n-1\n-2\n0\n5"),
	"number": choices(`
a
b
0.1
3
-7
010
0xff
1e15
123456789012345678
2.5e-7
1700000000.123456
#t
t[1]
(ARGV[1] + 1)
<small>
(<number> + <number> + 0)
(<number> - <number> + 0)
(<number> * <number> + 0)
(<number> / 7 + 0)
(<number> % 3.5)
(<number> % -4)
(2 ^ <small>)
(1 - - <number>)
(tonumber(<string>) or 9)
#(<string>)
math.floor(<number>)
math.ceil(<number>)
math.abs(<number>)
math.max(<number>, <number>)
math.min(<number>, <number>, <number>)
math.fmod(<number>, 3)
math.sqrt(math.abs(<number>))
bit.band(<number>, <number>)
bit.bxor(<number>, bit.bnot(<number>))
bit.arshift(<number>, <small>)
bit.rol(<number>, <small>)`),
	"string": choices(`
s
''
'abc'
'Hello, World'
'10'
' 0x1p4 '
'1e3'
'a(b(c)d)e, f=12.5'
'\0\200\n"\\/'
[[x]]
ARGV[1]
ARGV[2]
(<string> .. <string>)
(<number> .. <string> .. <number>)
tostring(<any>)
type(<any>)
string.sub(<string>, <small>, <small>)
(<string>):upper()
(<string>):reverse()
(<string>):rep(2)
table.concat(t, <string>)
bit.tohex(<number>, <small>)
string.format('%<flags><verb>|%%', <number>)
string.format('%<width>s %q', <string>, <string>)
cjson.encode({<any>, {k = <any>}, {}})
redis.sha1hex(<string>)`),
	"flags": {"", "5", "-8", "08", "+", " ", ".3", "10.2", ".0", ".17", "#"},
	"width": {"", "5", "-8", ".2"},
	"verb":  {"d", "i", "u", "x", "X", "e", "f", "g", "G"},
	"call": choices(`
unpack(t)
unpack(t, <small>, <small>)
select(<small>, 'x', <any>)
math.modf(<number>)
math.frexp(<number>)
tonumber(<string>, 16)
string.byte(<string>, <small>, <small>)
string.find(<string>, <pattern>)
string.find(<string>, <pattern>, <small>)
string.find(<string>, <string>, <small>, true)
string.match(<string>, <pattern>)
string.gsub(<string>, <pattern>, '{%0%1}')
string.gsub(<string>, <pattern>, {a = 1, l = false}, <small>)
string.gsub(<string>, <pattern>, function(x, y) return y end)
struct.pack('<field><field>', <number>, <number>)
struct.unpack('<field><field>', <string> .. 'abcdefghijklmnopqrstuvwxyz')
struct.unpack('Bc0s', struct.pack('Bc0s', 3, 'abc', <string>))
struct.size('<field><field><field>')
cjson.decode(cjson.encode(<string>))
cjson.encode(cjson.decode('<json>'))`),
	"pattern": {"'<items>'", "'^<items>'", "'<items>$'", "'%w+'"},
	"items":   {"a", ".", "%d", "<class><repeat>", "<items><items>", "<items><items>", "(<items>)", "()", "%b()", "%f[%w]", "(.)%1", "[", "%", ")"},
	"class":   {"l", ".", "%a", "%d", "%s", "%W", "%p", "%x", "%u", "%.", "[a-c]", "[^%s,]", "[]%d-]"},
	"repeat":  {"", "*", "+", "-", "?"},
	"field":   {"b", "B", ">h", "H", "i", "!4I", "i3", ">I5", "l", "L", "d", ">f", "xB", "!d"},
	"json": {
		"1", "-2.5e3", "true", "null", `"a\\u00e9\\n\\ud83d\\ude00"`, "[]", "[<json>]", "[<json>, <json>]", `{"k": <json>}`,
		" <json> ", "<json>,", "[<json>", `"\\ud83d"`, "0x10", "tru", "-",
	},
}

var ruleName = regexp.MustCompile(`<[a-z]+>`)

func (g generator) expand(text string, depth int) string {
	return ruleName.ReplaceAllStringFunc(text, func(name string) string {
		for {
			if choice := g.pick(grammar[strings.Trim(name, "<>")]); depth > 0 || !ruleName.MatchString(choice) {
				return g.expand(choice, depth-1)
			}
		}
	})
}

const prelude = `local a, b, s, v, t, r, shown = 1, 2.5, 's', nil, {3, 1, 2}, {}, {} ` +
	`local function show(...) for i = 1, select('#', ...) do shown[#shown + 1] = tostring((select(i, ...))) end end`

func (g generator) script() string {
	body := strings.Repeat("\n<statement>;", 1+g.IntN(3))
	return prelude + g.expand(body, 2+g.IntN(3)) + "\nshow(a, b, s, v, r.x, unpack(t)) return shown"
}
