// The cluster second by second, added up from each replica's samples.

export const keptSeconds = 300;
export const lateMillis = 20;

export const sum = numbers => numbers.reduce((a, b) => a + b, 0);

export class Timeline {
  #seconds = new Map(); // unix second → replica id → sample
  #boundsMillis = [];

  add(view) {
    this.#boundsMillis = view.latency_bounds_micros.map(micros => micros / 1000);
    for (const { id, report } of view.replicas) {
      for (const sample of report?.samples ?? []) {
        if (!this.#seconds.has(sample.t)) this.#seconds.set(sample.t, new Map());
        this.#seconds.get(sample.t).set(id, sample);
      }
    }
    const oldest = this.end - keptSeconds;
    for (const t of this.#seconds.keys()) if (t < oldest) this.#seconds.delete(t);
  }

  // The newest second is left out: some replicas may not have sampled it yet.
  get end() { return Math.max(1, ...this.#seconds.keys()) - 1; }

  // One point for each of the last few seconds.
  points(seconds) {
    const first = this.end - seconds + 1;
    return Array.from({ length: seconds }, (_, i) => this.span(first + i, 1));
  }

  // The figures for some seconds taken together. Without samples there are none.
  span(last, seconds) {
    const each = Array.from({ length: seconds }, (_, i) => [...this.#seconds.get(last - i)?.values() ?? []]).filter(s => s.length);
    if (!each.length) return { t: last };
    const samples = each.flat();
    const total = field => sum(samples.map(s => s[field]));
    const latency = samples[0].latency.map((_, i) => sum(samples.map(s => s.latency[i])));
    const inTime = sum(latency.filter((_, i) => this.#boundsMillis[i] <= lateMillis));
    return {
      t: last,
      applied: sum(each.map(appliedByVoters)) / each.length,
      classic: total("classic") / each.length,
      failed: total("failed") / each.length,
      fastShare: total("fast") / (total("fast") + total("classic")),
      inTimeShare: inTime / (sum(latency) + total("failed")),
      p50: this.#quantile(latency, 0.5),
      p99: this.#quantile(latency, 0.99),
      unsavedLog: Math.max(...samples.map(s => s.history_bytes)),
      checkpoint: samples.some(s => s.checkpoint),
    };
  }

  // Interpolates inside a bucket, as Prometheus does.
  #quantile(counts, q) {
    let rank = q * sum(counts);
    if (rank === 0) return undefined;
    for (const [i, upper] of this.#boundsMillis.entries()) {
      const lower = this.#boundsMillis[i - 1] ?? 0;
      if (rank <= counts[i]) return lower + (upper - lower) * rank / counts[i];
      rank -= counts[i];
    }
    return this.#boundsMillis.at(-1);
  }
}

// Every voter applies every command, so any one of them knows the whole rate,
// even for the seconds whose other samples died with their replica.
function appliedByVoters(samples) {
  const applied = samples.filter(s => s.steady).map(s => s.applied).sort((a, b) => a - b);
  return applied[applied.length >> 1] ?? 0;
}
