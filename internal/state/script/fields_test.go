package script

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// A collection has pages from about 12 KiB on, and one that is a little smaller must not cost more to read.
func TestAScriptReadsManyEntriesOfACollectionOfAnySize(t *testing.T) {
	const reads = 1000
	for _, kind := range []struct{ write, read string }{
		{"c('hset',k,name(i),1)", "c('hget',k,name(i))"},
		{"c('zadd',k,1,name(i))", "c('zscore',k,name(i))"},
		{"c('sadd',k,name(i))", "c('sismember',k,name(i))"},
		{"c('rpush',k,name(i))", "#c('lindex',k,i)/16"},
	} {
		for _, entries := range []int{100, 400, 600, 700, 1200} {
			m, local := quota.NewMachine(quota.Config{Chunks: 1, OffHeap: true}), new(Local)
			defer m.Close()
			run := func(format string, args ...any) string {
				const name = "local function name(i) return string.format('second:%09d',i) end "
				return local.Run(m, onTwoKeys(name+fmt.Sprintf(format, args...)), epoch).String()
			}
			for first := 0; first < entries; first += 50 {
				run("for i=%d,%d do %s end", first, first+49, kind.write)
			}
			if got := run("local n=0 for r=1,%d do local i=r%%%d n=n+%s end return n", reads, entries, kind.read); got != fmt.Sprint(reads) {
				t.Errorf("%s, %d times among %d entries, gives %s", kind.read, reads, entries, got)
			}
		}
	}
}

func TestAScriptSeesItsWritesToACollectionThatItHasRead(t *testing.T) {
	const source = `local long = string.rep('x',300)
		c('hset',k,'f','a',long,1) c('hset',j,'f','b',long,1) local seen = {c('hget',k,'f'), c('hget',j,'f'), c('hget',k,'f')}
		c('hset',k,'f','c') seen[4] = c('hget',k,'f') c('del',k) c('rpush',k,long,'d') seen[5] = c('lindex',k,1) return table.concat(seen)`
	if got := new(Local).Run(quota.NewMachine(quota.Config{Chunks: 1}), onTwoKeys(source), epoch).String(); got != `"abacd"` {
		t.Errorf("it sees %s", got)
	}
}

func TestLookingThroughOnePageAgainAndAgainIsStillWork(t *testing.T) {
	m, local := quota.NewMachine(quota.Config{Chunks: 1, OffHeap: true}), new(Local)
	defer m.Close()
	for first := 0; first < 2000; first += 100 {
		local.Run(m, onTwoKeys(fmt.Sprintf("for i=%d,%d do c('sadd',k,i) end", first, first+99)), epoch)
	}
	if got := local.Run(m, onTwoKeys("for i=1,3000 do c('sismember',k,'x') end"), epoch).String(); !strings.Contains(got, "more work") {
		t.Errorf("it gets %s", got)
	}
}
