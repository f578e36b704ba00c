//go:build linux

package main

import (
	"fmt"
	"math"
	"strings"
)

func printWaits(watched []observation) {
	printHead("", "commands a second", "ms in it: half, 90%, 99%", "a sync: half, 99%", "syncing", "to a peer and back: half, 99%")
	for _, o := range watched {
		if o.isEdge() {
			printRow(o.name, thousands(o.rate("edge_commands_total")), millis(o.waits("edge_command_duration_seconds"), .5, .9, .99), "", "", "")
			continue
		}
		printRow(o.name, thousands(o.rate("commands_total")), millis(o.waits("command_duration_seconds"), .5, .9, .99),
			millis(o.waits("sync_duration_seconds"), .5, .99), fmt.Sprintf("%.0f%%", 100*o.rate("sync_seconds_total")),
			millis(o.waits("peer_round_trip_seconds"), .5, .99))
	}
	fmt.Println()
}

func printCores(watched []observation) {
	head := []string{"cores", "in all", "waited for"}
	for _, p := range parts {
		head = append(head, p.name)
	}
	printHead(head...)
	for _, o := range watched {
		cores := (o.after.running - o.before.running) / o.seconds()
		row := []string{o.name, hundredths(cores), hundredths((o.after.runnable - o.before.runnable) / o.seconds())}
		for _, share := range shares(o.profile) {
			row = append(row, hundredths(share*cores))
		}
		printRow(row...)
	}
	fmt.Println()
}

func printHead(cells ...string) {
	printRow(cells...)
	fmt.Println(strings.Repeat("|---", len(cells)) + "|")
}

func printRow(cells ...string) { fmt.Println("|" + strings.Join(cells, "|") + "|") }

func thousands(n float64) string { return fmt.Sprintf("%.0fk", n/1000) }

func hundredths(n float64) string {
	if n < 0.005 {
		return ""
	}
	return fmt.Sprintf("%.2f", n)
}

func millis(w waits, quantiles ...float64) string {
	var cells []string
	for _, q := range quantiles {
		if seconds := w.quantile(q); !math.IsNaN(seconds) {
			cells = append(cells, fmt.Sprintf("%.1f", 1000*seconds))
		}
	}
	return strings.Join(cells, ", ")
}
