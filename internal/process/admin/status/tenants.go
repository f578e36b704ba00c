package status

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/process/settings"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// tableTenants get a line in the table. JSON has them all.
const tableTenants = 20

// Tenant is a configured tenant's figures, over the replicas that reported.
type Tenant struct {
	usage.Figures
	// UsedBytes is the room that it takes on the fullest replica. ShareBytes is zero if it has no share.
	UsedBytes  int64 `json:"used_bytes"`
	ShareBytes int64 `json:"share_bytes"`
	// NoRoom counts the times that a replica has refused a command for the share.
	NoRoom uint64 `json:"no_room"`
}

// Tenants is the part of a View that is about the tenants that the viewer may see.
type Tenants struct {
	// All starts with those that are refused most now.
	All         []Tenant           `json:"all"`
	MostRefused []usage.RefusedKey `json:"most_refused,omitempty"`
	// Notes say what is amiss, a sentence for each thing.
	Notes []string `json:"notes,omitempty"`
}

// sumTenants moves the tenants' figures out of the members' reports, which it copies.
func sumTenants(members []Member) (sum Tenants) {
	places, reports := map[string]int{}, 0
	tenantNamed := func(name string) *Tenant {
		if _, known := places[name]; !known {
			places[name], sum.All = len(sum.All), append(sum.All, Tenant{Figures: usage.Figures{Name: name}})
		}
		return &sum.All[places[name]]
	}
	for i, m := range members {
		if m.Report == nil {
			continue
		}
		report := *m.Report
		for _, part := range report.Usage.Tenants {
			t := tenantNamed(part.Name)
			t.Total, t.PerSecond = t.Total.Plus(part.Total), t.PerSecond.Plus(part.PerSecond)
		}
		for _, room := range report.TenantRoom {
			t := tenantNamed(room.Name)
			t.UsedBytes, t.ShareBytes, t.NoRoom = max(t.UsedBytes, room.UsedBytes), max(t.ShareBytes, room.ShareBytes), t.NoRoom+room.Refusals
		}
		if report.SharesOverbooked && len(sum.Notes) == 0 {
			sum.Notes = append(sum.Notes, fmt.Sprintf("the tenants' shares add up to more than %s, so no room is kept for any", settings.Size(report.RoomForSharesBytes)))
		}
		sum.MostRefused = append(sum.MostRefused, report.Usage.MostRefused...)
		report.Usage, report.TenantRoom = usage.Report{}, nil
		members[i].Report, reports = &report, reports+1
	}
	if len(sum.All) == 0 {
		return Tenants{}
	}
	slices.SortFunc(sum.All, worstFirst)
	sum.MostRefused = usage.MostRefused(usage.ShownKeys, sum.MostRefused)
	if reports < len(members) {
		sum.Notes = append(sum.Notes, fmt.Sprintf("the tenants' counts are those of only %d of %d replicas", reports, len(members)))
	}
	return sum
}

func worstFirst(a, b Tenant) int {
	return cmp.Or(
		cmp.Compare(b.PerSecond.Refused+b.PerSecond.Failed, a.PerSecond.Refused+a.PerSecond.Failed),
		cmp.Compare(b.Total.Refused+b.Total.Failed, a.Total.Refused+a.Total.Failed),
		cmp.Compare(a.Name, b.Name))
}

// writeTables writes nothing if there are no tenants.
func (ts Tenants) writeTables(table io.Writer) {
	if len(ts.All) == 0 {
		return
	}
	fmt.Fprintln(table, "TENANT\tGRANTED\tREFUSED\tFAILED\tGRANTED/S\tREFUSED/S\tFAILED/S\tNO ROOM\tSHARE\tROOM")
	for _, t := range ts.All[:min(len(ts.All), tableTenants)] {
		fmt.Fprintln(table, strings.Join(t.cells(), "\t"))
	}
	if more := len(ts.All) - tableTenants; more > 0 {
		fmt.Fprintf(table, "and %d more, which --json lists\n", more)
	}
	for _, note := range ts.Notes {
		fmt.Fprintln(table, note)
	}
	if fmt.Fprintln(table); len(ts.MostRefused) == 0 {
		return
	}
	fmt.Fprintln(table, "REFUSED LATELY\tTENANT\tKEY")
	for _, k := range ts.MostRefused {
		// Whoever may spend chooses keys, so they must not reach a terminal as they are.
		fmt.Fprintf(table, "%s\t%s\t%q\n", Commas(int64(k.Times)), k.Tenant, k.Key)
	}
	fmt.Fprintln(table)
}

func (t Tenant) cells() []string {
	share := "-"
	if t.ShareBytes > 0 {
		share = settings.Size(t.ShareBytes).String()
	}
	return []string{
		t.Name, Commas(int64(t.Total.Granted)), Commas(int64(t.Total.Refused)), Commas(int64(t.Total.Failed)),
		perSecond(t.PerSecond.Granted), perSecond(t.PerSecond.Refused), perSecond(t.PerSecond.Failed),
		Commas(int64(t.NoRoom)), share, ofBound(t.UsedBytes, t.ShareBytes),
	}
}

// perSecond rounds up, so that 0 means none.
func perSecond(rate float64) string { return Commas(int64(math.Ceil(rate))) }
