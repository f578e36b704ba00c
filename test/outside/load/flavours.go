package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A flavour is what one group of keys is sent. If the group's history is explained,
// that speaks for these promises, and otherwise against them.
type flavour struct {
	name     string
	promises []int
	forms    []history.Form // one that is listed twice is twice as likely
	commands []string       // likewise
	wrapped  []string       // the commands that go inside TH.ONCE, or to another protocol
}

// once stands among a flavour's forms for a plain TH.ONCE.
const once history.Form = "once"

// In the commands, $k and $j are two of the group's keys a, b and c. Other keys go by their names.
// $n is a small number and $N a large one, $name is a hold's or a field's, $life is
// in milliseconds, and $text is a string that may be long.
const (
	take   = "TAKE $bucket $n 300 3000000000000" // in so long a period, nothing comes back
	window = "WINDOW $window $n 300 3000000000000"
)

var (
	counting = []string{"TH.ADD $k $n", "TH.ADD $k $N", "TH.DEBIT $k $n", "TH.DEBIT $k $N", "TH.DEBIT $k 0", "INCRBY $k $n", "GET $k", "GET $k", "MGET $k $j"}
	setting  = []string{"SET $k $N", "SET $k $N NX", "SET $k $N XX", "MSET $k $N $j $N", "DEL $k $j", "GETDEL $k", "EXISTS $k $j"}
	holding  = []string{"TH.RESERVE $k $name $n $life", "TH.RESERVE $k $name $n $life", "TH.SETTLE $k $name $n", "TH.SETTLE $k $name 0", "TH.INSPECT $k"}
	expiring = []string{"SET $k $N PX $life", "SET $k $N KEEPTTL", "PEXPIRE $k $life", "PERSIST $k", "PTTL $k"}
	writing  = []string{"SET $k $text", "APPEND $k x$n", "STRLEN $k", "GET $k", "GETSET $k $N", "INCRBYFLOAT $k $n.5", "RENAME $k $j", "TYPE $k"}
	limiting = []string{
		"TH." + take, "TH." + window, "TH.ALL DEBIT $k $N " + take,
		"TH.ALL " + window + " RESERVE $k $name $n $life DEBIT $j $n", "TH.ALL " + take + " " + window + " DEBIT $k $n",
	}
	collecting = []string{
		"HSET $hash $name $N", "HINCRBY $hash $name $n", "HDEL $hash $name", "HGETALL $hash", "DEL $hash",
		"RPUSH $list $N", "RPUSH $list $N", "LPOP $list", "LTRIM $list -5 -1", "LRANGE $list 0 -1", "PEXPIRE $list $life",
		"ZINCRBY $zset $n $name", "ZPOPMIN $zset", "ZRANGE $zset 0 -1 WITHSCORES",
	}
	mistyping = []string{"HINCRBY $k $name $n", "RPUSH $k $N", "LPOP $k", "ZINCRBY $k $n $name", "TH.TAKE $k $n 300 3000000000000"}
	undoing   = []string{"GET $k", "INCRBY $k 1", "INCRBY $k -1", "TH.ADD $k 1", "SET $k $n", "TH.DEBIT $k 1", "PEXPIRE $k $life", "DEL $k", "SET $k $text"}

	posting    = []string{"TH.ADD $k $N", "TH.DEBIT $k $n", "TH.DEBIT $k $n", "TH.SETTLE $k $name $n"}
	calling    = slices.Concat(posting, []string{"INCRBY $k $n", "TH.RESERVE $k $name $n $life"})
	repeatable = slices.Concat(calling, []string{"TH.DEBIT $k 0", "SET $k $N", "DEL $k"})
)

func mostlyPlain(others ...history.Form) []history.Form {
	return append([]history.Form{history.Plain, history.Plain, history.Plain}, others...)
}

func halfPlain(other history.Form) []history.Form { return []history.Form{history.Plain, other} }

var flavours = []flavour{
	{"counters", []int{11, 17}, mostlyPlain(history.Multi), slices.Concat(counting, counting, setting), nil},
	{"holds", []int{19, 20, 24}, mostlyPlain(history.Multi), slices.Concat(counting, holding, holding, setting[:1]), nil},
	{"limiters", []int{10, 21}, mostlyPlain(once), slices.Concat(limiting, limiting, counting), limiting},
	{"expiry", []int{22}, mostlyPlain(history.Multi), slices.Concat(expiring, expiring, counting), nil},
	{"strings", []int{11, 15}, mostlyPlain(history.Multi), slices.Concat(writing, writing, expiring, counting), nil},
	{"collections", []int{15}, mostlyPlain(history.Multi, history.Script), collecting, nil},
	{"watches", []int{12}, halfPlain(history.Watch), undoing, nil},
	{
		"scripts", []int{13, 14},
		mostlyPlain(history.Script, history.Script, history.Script, history.Script, history.FailingScript, history.EndlessScript),
		slices.Concat(counting, holding, setting, expiring), nil,
	},
	{
		"undeclared", []int{13, 16}, []history.Form{history.Plain, history.Plain, history.Multi, history.RoamingScript, history.RoamingScript},
		slices.Concat(counting, holding, setting, expiring, collecting), nil,
	},
	{"ids", []int{30}, halfPlain(once), slices.Concat(counting, holding), repeatable},
	{"http", []int{31}, halfPlain(history.HTTP), slices.Concat(counting, holding), posting},
	{"go", []int{29, 32}, halfPlain(history.GoClient), slices.Concat(counting, holding), calling},
	{"grpc", []int{33, 77}, halfPlain(history.GRPC), counting, []string{"TH.DEBIT $k $n", "TH.DEBIT $k $N"}},
	{
		"mixed", []int{11, 13, 15, 19, 22, 30}, mostlyPlain(history.Plain, history.Multi, history.Script, once, history.Watch),
		slices.Concat(counting, setting, holding, expiring, writing, mistyping), repeatable,
	},
}

// speaksOnlyRESP is false of flavours that use a protocol which knows only database 0.
func (f *flavour) speaksOnlyRESP() bool { return !slices.ContainsFunc(f.forms, isOtherProtocol) }

func hasText(template string) bool { return strings.Contains(template, "$text") }

func isOtherProtocol(form history.Form) bool {
	return form == history.HTTP || form == history.GoClient || form == history.GRPC
}

const anHour = "3600000"

// life draws a time to live. Without timing, nothing ends during a round.
func (ld *Load) life() string {
	if !ld.Timed {
		return anHour
	}
	return strconv.Itoa(1 + rand.N(Pick(15, 15, 60, 200, 2000, 20_000, 3_600_000)))
}

// command fills in one of the templates for a group.
func (ld *Load) command(g *group, templates []string) []string {
	keys := []string{"a", "b", "c"}
	first := rand.N(5) % len(keys) // a and b are hotter
	words := strings.Fields(Pick(templates...))
	for i, word := range words {
		switch word {
		case "$k":
			words[i] = g.prefix + keys[first]
		case "$j":
			words[i] = g.prefix + keys[(first+1)%len(keys)]
		case "$hash", "$list", "$zset", "$bucket", "$window":
			words[i] = g.prefix + word[1:]
		case "$N":
			words[i] = strconv.Itoa(100 + rand.N(9000))
		case "$life":
			words[i] = ld.life()
		case "$name":
			words[i] = Pick("p", "q")
		case "$text":
			words[i] = fmt.Sprint("s", ld.serial.Add(1), strings.Repeat("s", Pick(0, 100, 300, 2000, rand.N(Pick(6000, 20_000)))))
		default:
			words[i] = strings.Replace(word, "$n", strconv.Itoa(1+rand.N(9)), 1)
		}
	}
	return words
}

// request draws a request of one form.
func (ld *Load) request(g *group, form history.Form) *history.Request {
	switch form {
	case history.Plain:
		return ld.newRequest(g, form, ld.command(g, g.commands))
	case history.GRPC:
		return ld.newRequest(g, form, ld.command(g, g.wrapped))
	case once:
		return ld.newRequest(g, history.Plain, ld.withID(g))
	case history.HTTP, history.GoClient:
		if rand.N(3) == 0 {
			return ld.newRequest(g, form, ld.command(g, g.wrapped))
		}
		return ld.newRequest(g, form, ld.withID(g))
	}
	var commands [][]string
	for n := 1 + rand.N(3); len(commands) < n; {
		if c := ld.command(g, g.commands); c[0] != "TH.INSPECT" { // it must stand alone
			commands = append(commands, c)
		}
	}
	return ld.newRequest(g, form, commands...)
}

// withID draws a TH.ONCE: a new one, a repeat, or now and then an old id with another command.
func (ld *Load) withID(g *group) []string {
	inner := ld.command(g, g.wrapped)
	switch dice := rand.N(10); {
	case len(g.ids) == 0 || dice < 4 && len(g.ids) < 12:
		g.ids = append(g.ids, append([]string{"TH.ONCE", fmt.Sprint(g.prefix, "id", len(g.ids)), Pick(ld.life(), anHour)}, inner...))
	case dice == 4:
		return slices.Concat(Pick(g.ids...)[:3], inner)
	case dice < 7:
		return Pick(g.ids...)
	}
	return g.ids[len(g.ids)-1]
}

func (ld *Load) newRequest(g *group, form history.Form, commands ...[]string) *history.Request {
	keys := slices.DeleteFunc(slices.Concat(commands...), func(word string) bool { return !strings.HasPrefix(word, g.prefix) })
	return &history.Request{ID: int(ld.serial.Add(1)), Form: form, Commands: commands, Keys: keys}
}

// readEverything reads all that a group may hold, and repeats its first ids.
func (ld *Load) readEverything(g *group) (requests []*history.Request) {
	reads := "TH.INSPECT $a|TH.INSPECT $b|TH.INSPECT $c|GET $a|GET $b|GET $c"
	switch g.name {
	case "collections":
		reads = "HGETALL $hash|LRANGE $list 0 -1|ZRANGE $zset 0 -1 WITHSCORES"
	case "undeclared":
		reads += "|HGETALL $hash|LRANGE $list 0 -1|ZRANGE $zset 0 -1 WITHSCORES"
	case "limiters":
		reads += "|TH.TAKE $bucket 0 300 3000000000000|TH.WINDOW $window 0 300 3000000000000"
	}
	commands := talk.Commands(reads, g.prefix)
	if g.speaksOnlyRESP() {
		commands = append(commands, g.ids[:min(2, len(g.ids))]...)
	}
	for _, c := range commands {
		requests = append(requests, ld.newRequest(g, history.Plain, c))
	}
	return requests
}
