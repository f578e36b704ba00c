package accountcheck

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Mix says what a [Generator] sends.
type Mix int

const (
	// Wild is every command and option, and bad syntax.
	Wild Mix = iota
	// Huge is mostly the largest amounts, for one customer, so that sums reach their bound.
	Huge
	// Billed is what an [Audit] can follow: Wild, but no customer is deleted, and an id comes again only in a repeat.
	Billed
	// Fixed is Billed with the terms set once, no promotions, no taking back, and only ENDs within an open hold.
	Fixed
)

// Generator makes random commands for few customers, levels, ids and tiers, with limits near the amounts.
type Generator struct {
	mix       Mix
	rand      *rand.Rand
	now       int64
	pace      int64 // the usual step of time
	customers []string
	limits    []string   // the few that this run sets
	queue     [][]string // to be sent first
	instant   bool       // whether time stands still until the queue is empty
	recent    []sent     // to be repeated or ended
	ids       int
}

type sent struct {
	at    int64
	words []string
}

var (
	longName  = strings.Repeat("n", 64)
	tierNames = []string{"free", "pro", longName}
)

// NewGenerator returns a generator whose commands depend only on its arguments.
func NewGenerator(seed uint64, mix Mix) *Generator {
	g := &Generator{mix: mix, rand: rand.New(rand.NewPCG(seed, uint64(mix))), customers: []string{"acme", "acme2", longName}}
	g.now, g.pace = g.monthEnd(), pick[int64](g, 20, 300, 3*second, minute, hour)
	g.customers = g.customers[:1+g.rand.IntN(3)]
	if mix == Huge {
		g.customers, g.pace = g.customers[:1], pick[int64](g, 1, 20*second)
	}
	limits := 2 + g.rand.IntN(6)
	if mix == Fixed { // a limit that is too low is never raised, and would hide all others
		limits, g.pace = g.rand.IntN(4), pick[int64](g, 20, 300)
	}
	for range limits {
		g.limits = append(g.limits, pick(g, limitNames...), pick(g, "calls", pick(g, limitNames...)))
	}
	for _, tier := range tierNames {
		g.queue = append(g.queue, []string{"TH.TIER", "SET", tier})
	}
	for _, tier := range tierNames {
		g.queue = append(g.queue, append([]string{"TH.TIER", "SET", tier}, g.options(ofTier)...))
	}
	for _, customer := range g.customers {
		g.queue = append(g.queue, g.set(customer), g.set(customer+"/a"), []string{"TH.ACCOUNT", "SET", customer, "suspended", removed})
	}
	return g
}

// Customers returns all that the commands name.
func (g *Generator) Customers() []string { return g.customers }

// Time returns a time for the next command. It creeps, jumps, lands beside round times, and goes back by at most Lag.
func (g *Generator) Time() int64 {
	switch unit := pick[int64](g, second, second, minute, minute, hour, day); {
	case g.instant && len(g.queue) > 0:
	case g.oneIn(12):
		return g.now - g.rand.Int64N(Lag+1)
	case g.oneIn(3):
	case g.mix != Huge && g.oneIn(40):
		g.now = (g.now/unit+1)*unit + pick[int64](g, -1, 0, 0, 1)
	case g.mix != Huge && g.oneIn(60):
		g.now += pick[int64](g, 30*second, minute, 2*hour, 28*day, 35*day, 366*day) + pick[int64](g, -1, 0, 0, 1)
	default:
		g.now += g.rand.Int64N(g.pace + 1)
	}
	return g.now
}

// Lag is the most by which a time is earlier than one before it, in milliseconds.
const Lag = 1500

// Next returns the words of a command. Call Time first.
func (g *Generator) Next() (words []string) {
	if g.mix >= Billed { // so that a repeat comes within the shortest keep and lease
		g.recent = slices.DeleteFunc(g.recent, func(s sent) bool { return g.now-s.at > 25*second })
	}
	switch n := g.rand.IntN(100); {
	case len(g.queue) > 0:
		words, g.queue = g.queue[0], g.queue[1:]
		return words
	case n < 12:
		return g.read()
	case n < 26 && g.mix != Fixed && (g.mix != Huge || n < 14):
		return g.administer()
	case n < 32 && g.mix == Wild:
		return g.spoil(pick(g, g.read, g.administer, g.request, g.payment)())
	case n < 50 && len(g.recent) > 0 && g.mix != Huge:
		return g.followUp(pick(g, g.recent...).words)
	case n < 88:
		words = g.request()
	default:
		words = g.payment()
	}
	g.recent = lastOf(append(g.recent, sent{g.now, words}), 6)
	return words
}

func (g *Generator) read() []string {
	switch {
	case g.oneIn(10):
		return pick(g, []string{"TH.TIER", "LIST"}, []string{"TH.TIER", "GET", g.tier()})
	case g.oneIn(5):
		filter := pick(g, nil, []string{"CUSTOMERS"}, []string{"SPENT", pick(g, "0", "25", "50", "100")}, []string{"BELOW", g.amount()})
		return append([]string{"TH.ACCOUNT", "LIST", pick(g, "", "acme", "acme/", g.path()+"/"), "0"}, filter...)
	}
	return []string{"TH.ACCOUNT", "GET", g.path()}
}

func (g *Generator) administer() []string {
	switch path := g.path(); {
	case g.oneIn(4):
		return append([]string{"TH.TIER", "SET", pick(g, tierNames...)}, g.options(ofTier)...)
	case g.mix == Wild && g.oneIn(16):
		return g.startAgain(levels(path)[0])
	case g.oneIn(6) && (g.mix == Wild || placeOf(path) == ofLowerLevel):
		return []string{"TH.ACCOUNT", "DEL", path}
	default:
		return g.set(path)
	}
}

// startAgain starts two periods, often in one millisecond, and reads a level that was used in the first.
// The second comes from a new schedule, or from deleting the customer and setting it again.
func (g *Generator) startAgain(customer string) []string {
	schedule := func() []string { return []string{"TH.ACCOUNT", "SET", customer, "from", g.value("from")} }
	unset := customer + "/unset"
	g.instant, g.queue = g.oneIn(2), [][]string{schedule(), {"TH.END", unset, g.id(), "tokens", "1"}}
	if g.oneIn(3) {
		g.queue = append(g.queue, schedule())
	} else {
		g.queue = append(g.queue, append(schedule(), "suspended", "yes"))
		for _, below := range slices.Concat(lowerLevels, []string{""}) {
			g.queue = append(g.queue, []string{"TH.ACCOUNT", "DEL", customer + below})
		}
		g.queue = append(g.queue, pick(g, g.read, g.request, g.payment)(), g.set(customer))
	}
	g.queue = append(g.queue, []string{"TH.ACCOUNT", "GET", unset})
	return g.read()
}

func (g *Generator) set(path string) []string {
	return append([]string{"TH.ACCOUNT", "SET", path}, g.options(placeOf(path))...)
}

func (g *Generator) options(at place) (words []string) {
	names := append([]string{"members", "tier", "suspended", "allowance", "overdraft", "lease", "keep", "every", "from"}, g.limits...)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if belongs(name, at) && g.oneIn(4) {
			words = append(words, name, g.value(name))
		}
	}
	return words
}

func (g *Generator) value(option string) string {
	switch {
	case option == "suspended":
		return pick(g, "yes", removed, removed, removed, removed)
	case g.oneIn(4):
		return removed
	case option == "tier" || option == "members":
		return g.tier()
	case option == "lease" && g.mix >= Billed:
		return text(pick[int64](g, minute, hour))
	case option == "lease":
		return text(pick[int64](g, second, 1500, 7*second, minute, hour, day))
	case option == "keep":
		return text(pick[int64](g, 30*second, minute, 7*day))
	case option == "every":
		return pick(g, "month", text(pick[int64](g, second, 7001, minute, day, 366*day)))
	case option == "from":
		return text(pick(g, 0, maxDate, g.monthEnd(), g.monthEnd(), min(g.now, maxDate)))
	case g.mix == Huge || g.oneIn(15):
		return g.amount()
	case option == "calls" || strings.HasPrefix(option, "requests"):
		return text(g.rand.Int64N(12))
	}
	return text(g.rand.Int64N(120))
}

func (g *Generator) request() []string {
	words := pick(g, []string{"TH.CHARGE", g.path()}, []string{"TH.CHARGE", g.path(), "ID", g.id()},
		[]string{"TH.BEGIN", g.path(), g.id()}, []string{"TH.BEGIN", g.path(), g.id()})
	if g.mix != Fixed && g.oneIn(5) || g.mix == Huge && !g.oneIn(4) {
		words = []string{"TH.END", g.path(), g.id()}
	}
	if words = append(words, g.amounts()...); words[0] != "TH.END" && g.oneIn(3) {
		words = append(words, "LEFT")
	}
	return words
}

// followUp repeats a command, or raises or ends the call that it began.
func (g *Generator) followUp(earlier []string) []string {
	switch {
	case earlier[0] != "TH.BEGIN" || g.oneIn(6):
		return earlier
	case g.oneIn(3):
		return slices.Concat(earlier[:3], g.amountsAfter(earlier))
	case g.mix == Fixed || g.oneIn(3):
		return slices.Concat([]string{"TH.END"}, earlier[1:3], []string{"IFOPEN"}, g.amountsAfter(earlier))
	}
	return slices.Concat([]string{"TH.END"}, earlier[1:3], g.amountsAfter(earlier))
}

func (g *Generator) amountsAfter(begin []string) []string {
	if g.mix == Fixed {
		return slices.DeleteFunc(slices.Clone(begin[3:]), func(word string) bool { return word == "LEFT" })
	}
	return g.amounts()
}

func (g *Generator) payment() []string {
	words := []string{"TH.GRANT", pick(g, g.customers...), g.id(), g.amount()}
	switch {
	case g.oneIn(5):
		words[0] = "TH.REFUND"
	case g.mix == Fixed:
	case g.oneIn(8):
		words[3] = text(-g.rand.Int64N(40))
	case g.oneIn(2):
		unit := pick[int64](g, second, minute, day)
		words = append(words, "EXPIRES", text(min(maxDate, pick(g, g.now, maxDate, (g.now/unit+g.rand.Int64N(4))*unit))))
	}
	return words
}

// spoil makes one mistake in a command, which may leave it right.
func (g *Generator) spoil(words []string) []string {
	at := 1 + g.rand.IntN(len(words)-1)
	switch g.rand.IntN(6) {
	case 0:
		return slices.Delete(words, at, at+1)
	case 1:
		return append(words, lastOf(words, 2)...)
	case 2:
		return append(words, pick(g, "every", "tier", "suspended", "lease", "keep", "cost", "requests", "calls/day"), pick(g, removed, "999", "60000"))
	case 3:
		words[at] = pick(g, strings.ToUpper, strings.ToLower)(words[at])
		return words
	}
	if words[1] == "LIST" && at == 3 { // only the store knows what another number means as a cursor
		return slices.Replace(words, at, at+1, "-1")
	}
	words[at] = pick(g, "", "-1", "1.5", "+1", "01", removed, "x", "acme/", "acme/a", "/a", "acme//a", "acme/a/a/a/a", longName+"n", longName+longName+"n",
		text(maxAmount+1), text(maxDate+1), "9223372036854775808", "LEFT", "IFOPEN")
	return words
}

var lowerLevels = []string{"/a", "/b", "/a/a", "/a/a/" + longName}

func (g *Generator) path() string {
	return pick(g, g.customers...) + pick(g, "", pick(g, lowerLevels...), pick(g, lowerLevels...))
}

func (g *Generator) tier() string {
	if g.mix == Wild && g.oneIn(20) {
		return "missing"
	}
	return pick(g, tierNames...)
}

func (g *Generator) id() string {
	if g.ids++; g.mix == Wild && !g.oneIn(3) {
		return pick(g, "x", "y", "a/x", longName+longName)
	}
	return "id" + strconv.Itoa(g.ids)
}

func (g *Generator) amounts() (words []string) {
	for _, i := range g.rand.Perm(len(meters)) {
		if g.oneIn(2) || g.mix == Huge && !g.oneIn(4) {
			words = append(words, meters[i], g.amount())
		}
	}
	return words
}

func (g *Generator) amount() string {
	if g.mix == Huge || g.oneIn(150) {
		return text(maxAmount - pick[int64](g, 0, 0, 1, 12345))
	}
	return text(g.rand.Int64N(pick[int64](g, 3, 12, 40)))
}

// monthEnd returns a time in the last days of a month, often beside a leap day or the lack of one.
func (g *Generator) monthEnd() int64 {
	first := time.Date(pick(g, 2000, 2027, 2028, 2096), pick(g, time.February, time.March, time.May, time.January), 1, 0, 0, 0, 0, time.UTC)
	return first.UnixMilli() - pick(g, 5*second, day, g.rand.Int64N(3*day))
}

func (g *Generator) oneIn(n int) bool { return g.rand.IntN(n) == 0 }

func pick[V any](g *Generator, among ...V) V { return among[g.rand.IntN(len(among))] }

func text(n int64) string { return strconv.FormatInt(n, 10) }
