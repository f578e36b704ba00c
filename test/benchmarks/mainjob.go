package main

import (
	"errors"
	"fmt"
	"slices"
)

// toleratedExcess is how many times worse than every recorded run a figure may be. The cores vary less than the rest.
const toleratedExcess, toleratedCores = 1.5, 1.15

var crowds = []int{16_000, 40_000}

var mainWorkloads = []string{"norrland", "metered", "calls", "accounts"}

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
		misses = append(misses, missShare(name, "`"+name+"`", mostMissOf(name)))
	}
	for _, connections := range crowds {
		misses = append(misses, crowdTargets(connections)...)
	}
	now := &page{runs: runs}
	now.targets("Targets, met and missed", slices.Concat(misses, speedTargets(), coreTargets))
	fmt.Print(now.String(), "\n", text)
	return setbacks(now, &page{runs: recorded})
}

func (m *measurer) mainJob() {
	m.skeleton()
	for _, name := range mainWorkloads {
		m.series(name, fmt.Sprintf("steady:%s:10 saturated:%[1]s:%d", name, *peakTime))
	}
	for _, connections := range crowds {
		m.crowd(connections)
	}
}

// setbacks names what went wrong in a run, and each figure that is much worse than in all the recorded ones.
func setbacks(now, recorded *page) error {
	var found []error
	for _, trouble := range now.runs[0].troubles() {
		found = append(found, errors.New(trouble))
	}
	return errors.Join(slices.Concat(found, worse(now, recorded, speedTargets(), toleratedExcess), worse(now, recorded, coreTargets, toleratedCores))...)
}

func worse(now, recorded *page, targets []target, tolerated float64) (found []error) {
	for _, t := range targets {
		before := t.measured(recorded)
		for _, value := range t.measured(now) {
			near := func(old float64) bool { return t.side.excess(value, old) <= tolerated }
			if len(before) > 0 && !slices.ContainsFunc(before, near) {
				found = append(found, fmt.Errorf("%s: %s%s, and it was %s", t.what, rounded(value, 3), t.unit, before.span(t.unit)))
			}
		}
	}
	return found
}
