package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

const tellingValue = 0x1122334455

// flipIn flips the lowest bit but one of the given bytes, in some memory of a replica.
func (s *story) flipIn(m *machine, telling []byte, path ...string) {
	memory := m.keptBytes(path...)
	at := bytes.Index(memory, telling)
	if at < 0 {
		s.failf("the value is not in %v", path)
		return
	}
	memory[at], m.flipped = memory[at]^2, true
}

// rewrite changes a key's record as a bug might, so that it passes its check.
func rewrite(m *machine, key string, change func(value []byte)) {
	records := (*table.Table)(field(reflect.ValueOf(m.process.node), "executor", "machine", "store", "Table").UnsafePointer())
	var k table.Key
	records.Hash(&k, 0, []byte(key))
	value := bytes.Clone(records.Get(&k))
	change(value)
	records.Put(&k, value)
}

func TestAReplicaWhoseMemoryHasFailedGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		for _, words := range []string{"GET k", "INCRBY k 0", "TH.ONCE id 9000 INCRBY k 0", "scripted GET k"} {
			s := newStory(plainShape(replicas))
			s.play(t, func() {
				s.do(fmt.Sprint("ask via 0 INCRBY k ", tellingValue), "wait 100ms")
				s.flipIn(s.machines[0], binary.LittleEndian.AppendUint64(nil, tellingValue), "Table", "memory")
				s.out.Reset()
				if s.do("ask via 0 " + words); strings.Contains(s.out.String(), fmt.Sprint(tellingValue^2)) {
					s.failf("it answered %s", s.out.String())
				}
				s.do("until ready 0")
				s.wantEverywhere("k", fmt.Sprint(tellingValue))
				if s.reached["found its memory changed"] != 1 {
					s.failf("%s made it find the damage %d times", words, s.reached["found its memory changed"])
				}
			})
		}
	}
}

// A lone replica has nobody to outvote what it has saved.
func TestChangesThatAreDamagedInMemoryAreNotSaved(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(1))
	s.play(t, func() {
		s.do(fmt.Sprint("ask via 0 INCRBY k ", tellingValue))
		s.flipIn(s.machines[0], binary.AppendVarint(nil, tellingValue), "Changes", "Open")
		askForCheckpoint(s.machines[0])
		s.do("wait 500ms", "restart 0", "until ready 0")
		s.wantEverywhere("k", fmt.Sprint(tellingValue))
	})
}
