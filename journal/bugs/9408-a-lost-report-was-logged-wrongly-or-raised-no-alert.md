# A lost report was logged with a wrong amount, or raised no alert

**Found by** two independent checks, of suspected losses and of what the code relies on.

**How it showed.** A report of `7000.0` was logged as `hits=1`. And an edge that returned after an hour counted 20 losses, and no alert fired.

**Causes.** The 1 stood in for the cost so that the report would be counted, and was logged as if it were real. An edge counts its last process's losses before the first scrape, and `increase()` cannot see a series' first value.

**Mends.** Such a line says `(no number)`, beside the error that quotes the text. An end that was refused for its form has no command to paste, since its amounts may be wrong too.
The alert also fires for a count that is there when the series begins, or after a restart. The alert on repaired damage had the same gap.

**Cost.** A new Prometheus alerts for ten minutes on an edge's old losses.

**Tests.** `envoy.TestALostReportIsLoggedWithNoAmountThatItDidNotName`, and two cases in `alerts_test.yaml`.
