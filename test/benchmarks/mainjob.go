package main

import (
	"errors"
	"fmt"
	"slices"
)

// toleratedExcess is how many times worse than every recorded run a figure may be.
const toleratedExcess = 1.5

var mainWorkloads = []string{"norrland", "metered"}

// checkMainJob measures the main targets once, and fails if they have fallen behind the recorded runs.
func checkMainJob() error {
	recorded, err := load(*dataPath)
	if err != nil {
		return err
	}
	text, err := measure((*measurer).mainJob)
	if err != nil {
		return err
	}
	runs, err := parse(text)
	if err != nil {
		return err
	}
	var misses []target
	for _, name := range mainWorkloads {
		misses = append(misses, missShare(name, "`"+name+"`", mostMissWhenCalm))
	}
	now := &page{runs: runs}
	now.targets(slices.Concat(misses, speedTargets))
	fmt.Print(now.String(), "\n", text)
	return setbacks(now, &page{runs: recorded})
}

func (m *measurer) mainJob() {
	m.skeleton()
	for _, name := range mainWorkloads {
		m.series(name, fmt.Sprintf("steady:%s:10 saturated:%[1]s:%d", name, *peakTime))
	}
}

// setbacks names what went wrong in a run, and each figure that is much worse than in all the recorded ones.
func setbacks(now, recorded *page) error {
	var found []error
	for _, trouble := range now.runs[0].troubles() {
		found = append(found, errors.New(trouble))
	}
	for _, t := range speedTargets {
		before := t.measured(recorded)
		for _, value := range t.measured(now) {
			near := func(old float64) bool { return t.side.excess(value, old) <= toleratedExcess }
			if len(before) > 0 && !slices.ContainsFunc(before, near) {
				found = append(found, fmt.Errorf("%s: %s%s, and it was %s", t.what, rounded(value, 3), t.unit, before.span(t.unit)))
			}
		}
	}
	return errors.Join(found...)
}
