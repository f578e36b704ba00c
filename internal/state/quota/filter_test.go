package quota

import "testing"

func TestAHoldOutlivesAFoldOfTwoCutsThatShareAMoment(t *testing.T) {
	m := NewMachine(Config{Chunks: 1})
	apply(m, parse("set k 9"), epoch)
	earlier := stateOf(m)
	apply(m, parse("reserve k h 5 1000"), epoch)
	later, owners := stateOf(m), NewOwners()
	name, value, _ := CutEntry(earlier.chunks[0])
	owners.Filter(earlier.at, 1).Append(nil, name, value)
	name, value, _ = CutEntry(later.chunks[1])
	if owners.Filter(later.at, 2).Append(nil, name, value) == nil {
		t.Error("the hold is dropped, since its key was seen before it opened")
	}
}

func TestAFilterKeepsAndCountsAnEntryThatItCannotDecode(t *testing.T) {
	name, value := []byte{byte(spaceOnce), 'x'}, []byte("short")
	for _, filter := range []*Filter{FilterForChanges(Moment{}), FilterForChunks(Moment{}), FilterForState(Moment{})} {
		kept := filter.Append(nil, name, value)
		if _, got, _ := CutEntry(kept); string(got) != string(value) || filter.Malformed() != 1 {
			t.Errorf("it leaves %q, and counts %d", kept, filter.Malformed())
		}
	}
}
