package backup_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
)

// In these, @ is a customer, # a new name, $ an amount, and ~ a life or a period.
var randomCommands = []string{
	"TH.ADD @ $", "SET @ $", "SET @ $ PX ~", "PEXPIRE @ ~", "DEL @", "TH.RESERVE @ # 3 ~", "TH.ONCE # ~ TH.DEBIT @ $",
	"TH.SPEND @ $ PLAN monthly", "TH.SPEND @:hourly $ PLAN hourly", "TH.HOLD # ~ SPEND @ $ PLAN monthly",
	"TH.HOLD # ~ DEBIT @ 2 WINDOW @:window $ 1000 ~ TAKE @:bucket $ 100 ~ SLIDE @:sliding $ 1000 ~",
	"TH.WINDOW @:window $ 1000 ~", "TH.TAKE @:bucket $ 100 ~", "TH.SLIDE @:sliding $ 1000 ~",
	"SET @:string # PX ~", "RPUSH @:list #", "PEXPIRE @:list ~", "HSET @:hash # $", "SADD @:set #", "ZADD @:zset $ #",
}

func writeRandomState(t *testing.T, client *redis.Client) {
	ctx, random := localtest.Context(t), rand.New(rand.NewPCG(1, 2))
	lives := []time.Duration{time.Millisecond, 20 * time.Minute, 5 * time.Hour, 23 * time.Hour}
	lines := []string{"TH.DEADLINE 0", "TH.PLAN SET monthly ALLOWANCE 100 EVERY MONTH", "TH.PLAN SET hourly ALLOWANCE 100 EVERY 3600000"}
	for name := range 600 {
		fill := strings.NewReplacer("@", fmt.Sprint("customer", random.IntN(30)), "#", fmt.Sprint("name", name),
			"$", fmt.Sprint(1+random.IntN(60)), "~", fmt.Sprint(lives[random.IntN(len(lives))].Milliseconds()))
		lines = append(lines, fill.Replace(randomCommands[random.IntN(len(randomCommands))]))
	}
	connection := client.Conn()
	defer connection.Close()
	for _, line := range lines {
		var args []any
		for word := range strings.FieldsSeq(line) {
			args = append(args, word)
		}
		if reply := connection.Do(ctx, args...); reply.Err() != nil && !redis.HasErrorPrefix(reply.Err(), "TRYAGAIN") {
			t.Fatal(reply)
		}
	}
}

type rowName struct{ kind, key, part string }

// rowValue ends at some moment between two, or never if they are zero.
type rowValue struct {
	text                 string
	earliestMs, latestMs int64
}

func exportedRows(t *testing.T, path string) map[rowName]rowValue {
	lines, err := csv.NewReader(bytes.NewReader(tallyhouse(t, "export", path))).ReadAll()
	must(t, err)
	rows := map[rowName]rowValue{}
	for _, line := range lines[1:] {
		name, value := rowName{line[1], line[0], line[3]}, rowValue{text: line[2]}
		if end, err := time.Parse(time.RFC3339, line[4]); err == nil {
			value.earliestMs, value.latestMs = end.UnixMilli(), end.UnixMilli()
		}
		if name.kind == "books" {
			name.part = fmt.Sprint(value.latestMs)
		}
		if _, twice := rows[name]; twice {
			t.Errorf("%v is exported twice", name)
		}
		rows[name] = value
	}
	return rows
}

// liveReader asks a replica for what an export has.
type liveReader struct {
	t      *testing.T
	client *redis.Client
	rows   map[rowName]rowValue
	// The last reply is from between these two.
	askedMs, answeredMs int64
}

func (r *liveReader) nowMs() int64 {
	now, err := r.client.Time(r.t.Context()).Result()
	must(r.t, err)
	return now.UnixMilli()
}

func (r *liveReader) ask(args ...any) any {
	r.askedMs = r.nowMs()
	reply, err := r.client.Do(r.t.Context(), args...).Result()
	must(r.t, err)
	r.answeredMs = r.nowMs()
	return reply
}

// lasting is for a life in the last reply.
func (r *liveReader) lasting(lifeMs any) (v rowValue) {
	const roundingMs = 2
	if life := lifeMs.(int64); life >= 0 {
		v.earliestMs, v.latestMs = r.askedMs+life-roundingMs, r.answeredMs+life+roundingMs
	}
	return v
}

func (r *liveReader) eachItem(each func(any), command ...any) {
	for cursor, more := any("0"), true; more; more = fmt.Sprint(cursor) != "0" {
		page := r.ask(append(slices.Clip(command), cursor, "COUNT", 1000)...).([]any)
		for _, item := range page[1].([]any) {
			each(item)
		}
		cursor = page[0]
	}
}

func (r *liveReader) readAll() {
	r.eachItem(func(key any) { r.readKey(key.(string)) }, "SCAN")
	r.eachItem(func(item any) {
		hold := item.([]any)
		if value := r.lasting(hold[3]); hold[2] != int64(0) { // otherwise its counter has been replaced, and it only pins a name
			value.text = fmt.Sprint(hold[2])
			r.rows[rowName{"hold", hold[0].(string), hold[1].(string)}] = value
		}
	}, "TH.LIST", "HOLDS", "")
	r.eachItem(func(item any) {
		row := item.([]any)
		r.rows[rowName{"books", row[0].(string), fmt.Sprint(row[2])}] = rowValue{fmt.Sprint(row[4]), row[2].(int64), row[2].(int64)}
	}, "TH.BOOKS", "")
}

func (r *liveReader) readKey(key string) {
	fields := r.ask("TH.INSPECT", key).([]any)
	field := func(name string) any { return fields[slices.Index(fields, any(name))+1] }
	kind, value := field("kind").(string), r.lasting(field("ttl_ms"))
	reads := map[string][]any{
		"counter": {"GET", key}, "string": {"GET", key}, "list": {"LRANGE", key, 0, -1},
		"hash": {"HGETALL", key}, "set": {"SMEMBERS", key}, "zset": {"ZRANGE", key, 0, -1, "WITHSCORES"},
	}
	switch kind {
	case "none":
		return
	case "bucket":
	case "window", "sliding":
		value.text = fmt.Sprint(field("used"))
	default:
		value.text = strings.ReplaceAll(strings.Trim(fmt.Sprint(r.ask(reads[kind]...)), "[]"), " ", ",")
	}
	r.rows[rowName{kind: kind, key: key}] = value
}

func TestAnExportAgreesWithTheLiveAnswersAfterARestoreThatMovesTime(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	config := local.Config{Replicas: 1, ServeFlags: append([]string{"--deadline=5s"}, smallBounds...)}
	original := localtest.Start(t, config).Replicas[0]
	writeRandomState(t, connect(t, original))
	path, _ := save(t, original)
	for _, rewind := range []time.Duration{0, 2 * time.Hour, -2 * time.Hour, -40 * 24 * time.Hour} {
		t.Run(fmt.Sprint(rewind), func(t *testing.T) {
			t.Parallel()
			c := localtest.New(t, config)
			p := c.Replicas[0]
			must(t, p.Wipe())
			_, err := backup.Restore{Dir: p.Dir, Replicas: 1, Rewind: &rewind, WholeStore: true}.FromFile(path)
			must(t, err)
			must(t, c.Start(localtest.Context(t)))
			requireExportAsLive(t, p)
		})
	}
}

func requireExportAsLive(t *testing.T, p *local.Process) {
	path, summary := save(t, p)
	exported := exportedRows(t, path)
	live := liveReader{t: t, client: redis.NewClient(&redis.Options{Addr: p.Addr, Protocol: 2, ReadTimeout: localtest.Timeout}), rows: map[rowName]rowValue{}}
	defer live.client.Close()
	live.readAll()
	kinds := map[string]bool{}
	for name, row := range exported {
		if kinds[name.kind] = true; summary.Taken.UnixMilli() <= row.latestMs && row.latestMs <= live.answeredMs {
			t.Log(name, "has ended between the two, so they are read again")
			requireExportAsLive(t, p)
			return
		}
	}
	for name, row := range exported {
		got, found := live.rows[name]
		if !found || got.text != row.text || row.latestMs < got.earliestMs || row.latestMs > got.latestMs {
			t.Errorf("%v is exported as %v, and the replica says %v", name, row, got)
		}
		delete(live.rows, name)
	}
	if len(live.rows) > 0 || len(kinds) < 10 {
		t.Errorf("the export has %v, and lacks %v", slices.Collect(maps.Keys(kinds)), live.rows)
	}
}
