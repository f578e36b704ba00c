package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/settings"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
)

// WriteTable prints the view for people: a line for each replica and tenant, then what
// needs saying about any replica, then the versions, then the summary.
func (v View) WriteTable(w io.Writer) error {
	if len(v.Groups) > 0 {
		return v.writeGroups(w)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	writeVoters(table, v.Replicas)
	writeFollowers(table, v.Followers)
	v.Tenants.writeTables(table)
	for _, m := range v.Replicas {
		for _, note := range append([]string{m.absence()}, m.Notes...) {
			if note != "" {
				fmt.Fprintf(table, "replica %d: %s\n", m.ID, note)
			}
		}
	}
	for _, line := range v.Versions.Lines {
		fmt.Fprintln(table, line)
	}
	fmt.Fprintf(table, "%s: %s\n", v.Health, v.Summary)
	return table.Flush()
}

// writeVoters adds their addresses once they have been changed, since no file of settings then says which machine has an id.
func writeVoters(table io.Writer, voters []Member) {
	changed := slices.ContainsFunc(voters, func(m Member) bool { return m.Report != nil && m.Report.Epoch > 0 })
	row := func(address string, cells []string) {
		if changed {
			cells = slices.Insert(cells, 1, cmp.Or(address, "-"))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	row("PEER", strings.Fields("ID STATE LAG KEYS FULL CMD/S FAST CHECKPOINT UNSAVED DISK MEMORY VERSION"))
	for _, m := range voters {
		row(m.Peer, m.cells())
	}
	fmt.Fprintln(table)
}

func (m Member) cells() []string {
	cells := []string{fmt.Sprint(m.ID), m.State, "-", "-", "-", "-", "-", "-", "-", "-", "-", "-"}
	if m.State != Down {
		cells[2] = fmt.Sprint(m.Lag)
	}
	r := m.Report
	if r == nil {
		return cells
	}
	rate, fast := r.RecentProposals()
	return append(cells[:3], Commas(r.Keys), percent(r.Fullness), rate, fast, r.Checkpoint(),
		ofBound(r.UnsavedLogBytes, r.MaxUnsavedLogBytes), ofBound(r.DiskBytes, r.MaxDiskBytes), ofBound(r.ResidentBytes, r.MaxMemoryBytes), r.Version)
}

// RecentProposals gives the rate of the replica's own commands over its
// samples, and the share of them that took the fast ballot.
func (r *Report) RecentProposals() (rate, fastShare string) {
	var fast, all uint64
	for _, s := range r.Samples {
		fast += s.Fast
		all += s.Fast + s.Classic
	}
	if all == 0 {
		return "0", "-"
	}
	return Commas(int64(all) / int64(len(r.Samples))), percent(float64(fast) / float64(all))
}

// Checkpoint names the newest one, and says if the next is being written.
func (r *Report) Checkpoint() string {
	text := "none"
	if r.CheckpointID > 0 {
		text = fmt.Sprintf("%d %.8s", r.CheckpointID, r.CheckpointDigest)
	}
	if r.CheckpointActive {
		text += " +writing"
	}
	return text
}

// absence says why a replica is missing or not yet voting, if it is.
func (m Member) absence() string {
	if m.Report != nil && m.Report.CatchUp != nil && m.State != Waiting {
		return "catching up, " + Progress(*m.Report.CatchUp)
	}
	return m.Error
}

// Progress describes a catch-up in a few words.
func Progress(c localcopy.CatchUp) string {
	text := c.Stage
	if c.Total > 0 {
		const width = 20
		done := int(min(c.Done, c.Total) * width / c.Total)
		text += fmt.Sprintf(" [%s%s] %d of %d", strings.Repeat("#", done), strings.Repeat(".", width-done), c.Done, c.Total)
	}
	if c.NotGaining {
		text += ", not gaining"
	} else if c.SecondsLeft >= 1 {
		text += fmt.Sprintf(", %s left", time.Duration(c.SecondsLeft)*time.Second)
	}
	return text
}

func ofBound(used, bound int64) string {
	if bound == 0 {
		return settings.Size(used).String()
	}
	return fmt.Sprintf("%s %s", settings.Size(used), percent(float64(used)/float64(bound)))
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

// Commas writes a count with its thousands set apart.
func Commas(n int64) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", Commas(n/1000), n%1000)
}
