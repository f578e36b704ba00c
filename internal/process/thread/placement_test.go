package thread

import (
	"slices"
	"testing"
)

func TestOnlyAThreadThatWaitsBesideIdleCoresGetsOne(t *testing.T) {
	crowded, worse, well, quiet := usage{.5, .2}, usage{.5, .3}, usage{.5, .01}, usage{.01, .5}
	roomy, busy, full, few := commonCores{8, 3, 4}, commonCores{8, 3, 1}, commonCores{8, 3, .1}, commonCores{3, 3, 3}
	narrow := commonCores{8, 3, 2}
	type period struct {
		usage  usage
		common commonCores
	}
	changed := slices.Concat([]period{{crowded, roomy}}, slices.Repeat([]period{{worse, roomy}}, mostChanges))
	givenBack := slices.Clip(append(slices.Clone(changed), period{worse, roomy}))
	for name, c := range map[string]struct {
		periods []period
		want    bool
	}{
		"it does not wait":         {[]period{{well, roomy}}, false},
		"it hardly runs":           {[]period{{quiet, roomy}}, false},
		"the others need the core": {[]period{{crowded, busy}}, false},
		"few cores are left":       {[]period{{crowded, few}}, false},
		"cores are idle":           {[]period{{crowded, roomy}}, true},
		"it has helped":            {[]period{{crowded, roomy}, {well, busy}}, true},
		"it has helped a little":   {[]period{{worse, roomy}, {crowded, roomy}}, true},
		"others visit its core":    {slices.Concat(changed, []period{{well, roomy}, {worse, roomy}}), true},
		"other programs are busy":  {[]period{{crowded, narrow}}, true},
		"it has not helped":        {givenBack, false},
		"that was just now":        {append(givenBack, period{crowded, roomy}), false},
		"that was long ago":        {append(givenBack, slices.Repeat([]period{{crowded, roomy}}, restPeriods)...), true},
		"the machine has filled":   {[]period{{crowded, roomy}, {well, full}}, false},
		"the traffic has ended":    {[]period{{crowded, roomy}, {quiet, roomy}}, false},
	} {
		var p placement
		hasCore := false
		for _, period := range c.periods {
			if move := p.review(hasCore, period.usage, period.common); move != stay {
				hasCore = move != releaseCore
			}
		}
		if hasCore != c.want {
			t.Errorf("%s: whether it has a core is %v", name, hasCore)
		}
	}
}
