package values

import (
	"bytes"
	"maps"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
)

// What each command answers is compared with Redis in test/differential. These tests are
// of what Redis cannot show.

type keyspace map[string]Value

const testLimit = 64

func (k keyspace) Get(key []byte) Value     { return k[string(key)] }
func (k keyspace) Put(key []byte, v Value)  { k[string(key)] = v }
func (k keyspace) Delete(key []byte)        { delete(k, string(key)) }
func (k keyspace) NameEnd()                 {}
func (k keyspace) ShowExpiry([]byte)        {}
func (k keyspace) EndOfLife(ms int64) int64 { return 1000 + ms }
func (k keyspace) MaxValueBytes() int       { return testLimit }
func (k keyspace) MaxCollectionBytes() int  { return testLimit }
func (k keyspace) Spend(int)                {}

func (k keyspace) do(line string) string {
	args := bytes.Fields([]byte(line))
	return Lookup(args[0]).Run(k, args, nil).String()
}

func TestAValueCannotOutgrowItsLimit(t *testing.T) {
	half := strings.Repeat("x", testLimit/2+1)
	for _, c := range []struct{ setup, tooMuch string }{
		{"set k a", "set k " + half + half},
		{"set k a", "mset other a k " + half + half},
		{"set k " + half, "append k " + half},
		{"set k 1", "incrbyfloat k 1e100"},
		{"hset k a " + half, "hset k b 1 c " + half},
		{"hset k a " + half, "hsetnx k b " + half},
		{"rpush k " + half, "lpush k a " + half},
		{"rpush k a " + half, "lset k 0 " + half},
		{"zadd k 1 " + half, "zadd k 2 a" + half},
	} {
		k := keyspace{}
		k.do(c.setup)
		before, want := maps.Clone(k), TextTooLarge
		if k["k"].Type.IsCollection() {
			want = TextTooMany
		}
		if got := k.do(c.tooMuch); got != "ERR "+want || !reflect.DeepEqual(k, before) {
			t.Errorf("%s gave %s, and left %v", c.tooMuch, got, k)
		}
	}
}

func TestAReplyCannotMultiplyAValue(t *testing.T) {
	k := keyspace{}
	k.do("hset k a " + strings.Repeat("x", testLimit/2))
	if got := k.do("hmget k a a a"); !strings.HasPrefix(got, "ERR") {
		t.Error(got)
	}
}

func TestManyFieldsAtOnce(t *testing.T) {
	k := keyspace{}
	const many = 16
	fields := strings.Repeat(" a 1 b 2", many)
	if got := k.do("hset k"+fields+" c 3 c 4 a 5") + k.do("hdel k"+strings.Repeat(" b", 2*many)) + k.do("hgetall k"); got != `31["a" "5" "c" "4"]` {
		t.Error(got)
	}
}

// FuzzRun gives each command any arguments, and a value of any bytes.
func FuzzRun(f *testing.F) {
	for _, c := range Commands() {
		for _, args := range []string{" k", " k 0", " k 0 -1", " k 1 a", " k -inf +inf limit 1 1"} {
			for t := range Other + 1 {
				f.Add(c.Name+args, uint8(t), []byte("\x01a\x01b\x01c\x09"))
			}
		}
	}
	f.Fuzz(func(t *testing.T, line string, kind uint8, data []byte) {
		args := bytes.Split([]byte(line), []byte(" "))
		c := Lookup(args[0])
		if c == nil || len(args) < -c.Arity || c.Arity > 0 && len(args) != c.Arity {
			return
		}
		value := Value{Type: Type(kind) % (Other + 1), Data: bytes.Clone(data)}
		if value.Type.IsCollection() {
			value.Pages = []*collection.Page{{Data: value.Data}}
		}
		k, before := keyspace{"k": value}, keyspace{"k": value}
		reply := c.Run(k, args, nil)
		if mayChange := reply.Code() == 0 && !c.ReadOnly; !reply.Valid() || !bytes.Equal(value.Data, data) || !mayChange && !reflect.DeepEqual(k, before) {
			t.Fatalf("it gave %v, and left %v", reply, k)
		}
	})
}
