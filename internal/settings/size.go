package settings

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Size is a number of bytes, as a flag: 4GiB, 1.5GB or 1048576.
type Size int64

// The binary units.
const (
	KiB Size = 1 << (10 * (iota + 1))
	MiB
	GiB
	TiB
)

var units = map[string]Size{
	"": 1, "b": 1,
	"kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
	"kib": KiB, "mib": MiB, "gib": GiB, "tib": TiB,
	"ki": KiB, "mi": MiB, "gi": GiB, "ti": TiB, // as Kubernetes writes them
}

// Set parses text.
func (s *Size) Set(text string) error {
	digits := strings.TrimRight(strings.ToLower(text), "bikmgt")
	unit, known := units[strings.ToLower(text)[len(digits):]]
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	bytes := number * float64(unit)
	if err != nil || !known || !(bytes >= 0 && bytes < math.MaxInt64) {
		return fmt.Errorf("%q is not a size such as 512MiB or 4GiB", text)
	}
	*s = Size(bytes)
	return nil
}

// String rounds to a tenth of the largest binary unit that fits.
func (s Size) String() string {
	if s == 0 {
		return "0"
	}
	value, names := float64(s), []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for value >= 1024 && len(names) > 1 {
		value, names = value/1024, names[1:]
	}
	return strings.TrimSuffix(fmt.Sprintf("%.1f", value), ".0") + names[0]
}

// Type names the flag's kind in help.
func (Size) Type() string { return "size" }
