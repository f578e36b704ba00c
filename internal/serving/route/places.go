package route

import "slices"

// places has the addresses, in numbers, that some others stand for. One is there, and empty, while it is being looked up.
type places map[string][]string

// areSame reports that two addresses are known to lead to one port, however they are spelt.
func (p places) areSame(a, b string) bool {
	return a == b || slices.ContainsFunc(p[a], func(numeric string) bool { return slices.Contains(p[b], numeric) })
}

func (p places) overlap(some, others []string) bool {
	return slices.ContainsFunc(some, func(a string) bool {
		return slices.ContainsFunc(others, func(b string) bool { return p.areSame(a, b) })
	})
}

// lookUp asks for each of the addresses, once.
func (r *Router) lookUp(addresses []string) {
	for _, address := range addresses {
		if _, asked := r.places[address]; !asked && r.LookUp != nil {
			r.places[address] = nil
			r.LookUp(address)
		}
	}
}

// HearPlace takes what LookUp has found.
func (r *Router) HearPlace(address string, numeric []string) {
	r.places[address] = numeric
	r.groups[0].changed = true
}
