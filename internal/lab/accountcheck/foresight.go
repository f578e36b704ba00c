package accountcheck

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
)

// foresight is what the reads of a customer say about the commands before them. Statements never change and totals
// never fall, so an order that passes either can be left at once, and not only after every way to go on has been tried.
//
// It knows only the time since the customer was last seen to be deleted. Its zero value knows nothing.
type foresight struct {
	since      int64
	reads      []*step                  // by call
	statements map[int64]map[string]any // by number
	starts     []int64                  // of the statements' periods, in order
}

func foresightOf(answered []*step) foresight {
	f := foresight{statements: map[int64]map[string]any{}}
	for _, st := range answered {
		if st.verb == "ACCOUNT DEL" && placeOf(st.path) == ofCustomer && st.Reply == int64(1) {
			f.since = max(f.since, st.Return)
		}
	}
	for _, st := range answered {
		report, _ := st.Reply.(map[string]any)
		statements, ofCustomer := report["statements"].([]any)
		if !ofCustomer || st.Call <= f.since {
			continue
		}
		f.reads = append(f.reads, st)
		for _, statement := range statements {
			// A copy closes its open period by itself, with totals that the store has long passed.
			if fields, _ := statement.(map[string]any); st.Copy == nil {
				f.statements[numberIn(fields, "number")] = fields
			}
		}
	}
	for fields := range maps.Values(f.statements) {
		f.starts = append(f.starts, numberIn(fields, "start"))
	}
	slices.Sort(f.starts)
	return f
}

// rulesOut reports that a customer cannot give the replies that were read from the step that is due on.
func (f *foresight) rulesOut(c *customer, due *step) bool {
	if c == nil || !c.exists() || due.Call <= f.since {
		return false
	}
	w := &c.wallet
	next, _ := slices.BinarySearchFunc(f.reads, due.Call, func(st *step, call int64) int { return cmp.Compare(st.Call, call) })
	for next < len(f.reads) && f.reads[next].placed {
		next++
	}
	if next < len(f.reads) && w.hasPassed(f.reads[next].Reply.(map[string]any)) {
		return true
	}
	closed := int64(len(w.statements))
	if read := f.statements[closed]; read != nil && !reflect.DeepEqual(blurStatement(w.statements[closed-1]), blurStatement(read)) {
		return true
	}
	read := f.statements[closed+1]
	if read == nil {
		return false
	}
	if end := numberIn(read, "end"); end < w.start || w.changed && end > w.end {
		return true
	}
	return w.hasPassed(read)
}

// hasPassed is true if some total is above that of a report or a statement. Only topped_up can fall again.
func (w *wallet) hasPassed(fields map[string]any) bool {
	totals, _ := fields["totals"].(map[string]any)
	return slices.ContainsFunc(totalNames, func(name string) bool { return name != "topped_up" && w.totals[name] > numberIn(totals, name) })
}

func numberIn(fields map[string]any, name string) int64 {
	n, _ := fields[name].(int64)
	return n
}
