package entry

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func TestAFilterKeepsAndCountsAnEntryThatItCannotDecode(t *testing.T) {
	name, value := []byte{byte(record.SpaceOnce), 'x'}, []byte("short")
	for _, filter := range []*Filter{FilterForChanges(Moment{}), FilterForChunks(Moment{}), FilterForState(Moment{})} {
		kept := filter.Append(nil, name, value)
		if _, got, _ := Cut(kept); string(got) != string(value) || filter.Malformed() != 1 {
			t.Errorf("it leaves %q, and counts %d", kept, filter.Malformed())
		}
	}
}
