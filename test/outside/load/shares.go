package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// The tenant flooded: has so few names that one command can count them, though they would fill its share three times.
const (
	floodedNames = 3 * cluster.Share / floodedValueBytes
	// Each of its keys counts for at least floodedKeyBytes.
	floodedValueBytes, floodedKeyBytes = 1000, 1060
)

func floodedKeys(first, count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprint("flooded:", (first+i)%floodedNames))
	}
	return keys
}

// floodShare keeps a tenant at its limit while its keys come and go, and counts them all at one moment.
// Whatever is stranded by a fault then lands on a full share.
func (ld *Load) floodShare(conn *talk.Conn) {
	if ld.lull.Load() {
		return
	}
	keys, value := floodedKeys(rand.N(floodedNames), Pick(1, 1, 5, 20, 60)), strings.Repeat("x", floodedValueBytes)
	var commands [][]string
	switch rand.N(4) {
	case 0:
		commands = append(commands, append([]string{"DEL"}, keys...))
	case 1:
		for _, key := range keys {
			commands = append(commands, []string{"SET", key, value, "PX", Pick("50", "1000", anHour)})
		}
	default:
		commands = append(commands, []string{"MSET"})
		for _, key := range keys {
			commands[0] = append(commands[0], key, value)
		}
	}
	if replies, _ := conn.Pipeline(commands...); slices.Contains(replies, "-OOM") {
		ld.ledger.Count("pipelines that met a full share", 1)
	}
	if count := conn.Do(append([]string{"EXISTS"}, floodedKeys(0, floodedNames)...)...); history.IsInt(count) {
		bytes := history.Int(count) * floodedKeyBytes
		ld.ledger.Of(63).Expect(bytes <= cluster.Share+cluster.Share/16, "a tenant with a share of %d bytes has %d", cluster.Share, bytes)
	}
}

// crowdedPrefix begins the keys of some groups. With users it has a share, so that those are judged at a tenant's limit.
const crowdedPrefix = accountPrefix + "crowded-"

func (ld *Load) isAtItsShare(g *group) bool {
	return ld.cluster.Secure && strings.HasPrefix(g.prefix, crowdedPrefix)
}

// crowdShare takes what those groups leave of their share, and soon gives it back.
func (ld *Load) crowdShare(conn *talk.Conn) {
	if !ld.lull.Load() {
		conn.Do("SET", ld.Key(crowdedPrefix), strings.Repeat("x", rand.N(Pick(100, 4000))), "PX", "3000")
	}
}

// newKeyInAFullRoom uses a key through one process as soon as another has made it, with what may have been the last room.
func newKeyInAFullRoom(at attempt) {
	key := Pick("", crowdedPrefix) + at.key
	defer at.a.Do("DEL", key)
	if at.a.Do("SET", key, "5", "EX", "600") == "OK" {
		reply := at.b.Do("INCR", key)
		at.ledger.Of(50).Expect(reply != "-OOM", "process %d refuses INCR of a key that %d has just set: %s", at.b.Process, at.a.Process, at.b.Text)
	}
}
