# 7500. The queue is measured, and not inferred

**The problem.** The credit of [6701](6701-the-baseline-is-measured-together.md) inferred the round trip without a backlog, by drains that all processes made together. It had three states of pressure, five estimates of a round trip and some thirty thresholds. Small changes failed tests by chance, and beyond the peak what was not refused was late.
