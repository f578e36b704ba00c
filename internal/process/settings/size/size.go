// Package size reads and writes numbers of bytes as people do. It is apart from
// package settings, so that the Go client does not link the libraries for flags.
package size

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

var units = map[string]float64{
	"": 1, "b": 1,
	"kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
	"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
	"ki": 1 << 10, "mi": 1 << 20, "gi": 1 << 30, "ti": 1 << 40, // as Kubernetes writes them
}

// leastBare is the least size that needs no unit. Whoever writes 16 or 4096 may well mean MiB.
const leastBare = 1 << 16

// Parse reads 4GiB, 1.5GB or 1048576. Its errors follow the name of what was read.
func Parse(text string) (int64, error) {
	text = strings.ToLower(strings.TrimSpace(text))
	digits := strings.TrimRight(text, "bikmgt")
	unit, known := units[text[len(digits):]]
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	bytes := number * unit
	switch {
	case err != nil || !known || !(bytes >= 0 && bytes < math.MaxInt64):
		return 0, errors.New("must be a size such as 64MiB, in B, KiB, MiB, GiB, TiB, KB, MB, GB or TB")
	case digits == text && bytes > 0 && bytes < leastBare:
		return 0, fmt.Errorf("needs a unit: write %[1]vMiB, or %[1]vB if you mean bytes", number)
	}
	return int64(bytes), nil
}

// Format rounds to a tenth of the largest binary unit that fits.
func Format(bytes int64) string {
	if bytes == 0 {
		return "0"
	}
	value, names := float64(bytes), []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for value >= 1024 && len(names) > 1 {
		value, names = value/1024, names[1:]
	}
	return strings.TrimSuffix(fmt.Sprintf("%.1f", value), ".0") + names[0]
}
