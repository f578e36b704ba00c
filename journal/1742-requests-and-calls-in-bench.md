# 1742: Requests and calls in `bench`

## The problem

Each stream of `metered` has one kind of key, but a real request joins limits, budgets and a hold, and some of its keys are shared by a team or by everybody. Its conflicts and its cost were not measured.

## Choices

- **A stream lists its checks, and its keys are its users.** Checks that name other streams would have let one request span streams' books, sequels and reports. With one range of indexes for all of a stream's checks,
  counters first, loading and the audit needed only another count of keys.
- **A failed call is closed.** A reserve that gets no answer is left to lapse, which leaves the audit leeway. A hold in doubt is closed for nothing, and a close is sent again until it is answered.
  With a replica killed under `streaming`, 16 commands had no outcome, and all 11,100 counters were still exact. `check` decided that run too.
- **`check` models the name as a key.** Its first sketch let a budget's hold lapse while the name stayed open, which reads as "paid by a deleted counter" and would excuse a free call. A counter now notes the lapse.

Ageing each budget by itself tried the square of the sets of lapsed holds, and left one of 5,000 simulated storms undecided. Ageing them together decides it, and is stricter.
`check` has no views for these commands, so many lost holds with short lives on one customer can leave it undecided.
