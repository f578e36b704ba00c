// Package operator tests the operator's tools and the runbook's procedures on real processes, when they fail half way.
package operator
