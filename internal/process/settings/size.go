package settings

import "github.com/tallyhouse/tallyhouse/internal/process/settings/size"

// Size is a number of bytes, as a flag: 4GiB, 1.5GB or 1048576.
type Size int64

// The binary units.
const (
	KiB Size = 1 << (10 * (iota + 1))
	MiB
	GiB
	TiB
)

// Set parses text.
func (s *Size) Set(text string) error {
	bytes, err := size.Parse(text)
	if err == nil {
		*s = Size(bytes)
	}
	return err
}

func (s Size) String() string { return size.Format(int64(s)) }

// Type names the flag's kind in help.
func (Size) Type() string { return "size" }
