# A judge of accounts, written from the rules

Package account had only its author's tests. `internal/lab/accountcheck` is a second reading of its rules. The model and the generator were written, and ran, before the package's source was read, though after entry 5401. The audit was written afterwards, from the invariants.

## Why both a model and an audit

| | finds | needs |
|---|---|---|
| A model | Any wrong reply. | The time and order in which the store ran each command. A client of a real cluster knows neither. |
| An audit | Money or usage that is lost, doubled or made up. | Only what was sent and answered. A repeat must come within `keep` or `lease`, since a later one rightly counts again. |

With lost replies the audit checks a range, from none to all of them having run. Asking whether some subset of them gives the exact total would be stricter, and is a subset sum. So a run that loses many replies should also have customers that lose none.

## Where the two readings differed

No difference was a bug. Each was a point that the rules left open, and the model now follows the package, so on these it is no independent witness. [The rules](../docs/reference/accounts.md) now say them. Only the first showed in a run; the rest were seen by reading.

| point | the model's guess | the package |
|---|---|---|
| `LIST` | Levels that are set. | Unset ones with a record too. Better: an operator can find the keys that are in use. |
| How long an unset level has a record | Any time, so `DEL` may answer either. | Until its period, day and calls end, and two hours after its last use. |
| When a bucket is brought up to date | When it is charged or set. | A customer's also at every other command. It matters only if a tier changes. |
| `LEFT` among overdrawn limits | The most overdrawn. | They tie at 0. |
| The bound of 10^18 | On each total. | Also on the three `from_` totals together. |

One rough edge stays. A raise that its own call's hold keeps from ever fitting is told to wait 1,000 ms, not -1, since only the increase is judged. A refusal does not renew the lease, so the call lapses, and the next try is told -1.

With the final generator, 1,000 histories of 600 commands agreed with the model in every reply, and 25 of 3,000 commands with huge sums. The other checks passed 500 to 1,000 histories each. Twice as many passed with the first generator.

## Planted bugs

Of 13, the first generator missed three, although it ran 96% of the package's statements. Two needed two periods that begin in one millisecond, one of them with a sweep in that millisecond. The third, money that ignores holds, passed the audit. It was caught once histories with fixed terms had fewer limits and shorter steps of time, and the balance was read after each `END`. All 13 are now caught with the default seeds.

The random sums also never took a wallet's total to its bound, so each bound has a test that repeats one command a thousand times.

`make mutants` plants only in packages that the binary links, and it does not link this one yet. So these were planted with `go test -overlay`. When a port serves accounts, move them to `mutants/bugs/accounts.patch`. Two of them need more lines quoted around them.

```
bug: a bucket of an account that loses its fractions
test: TestEveryReplyIsTheModels
@@ internal/state/account/bucket.go
-	lo, carry := bits.Add64(lo, uint64(b.refilled), 0)
+	lo, carry := bits.Add64(lo, 0, 0)

bug: a call that lapses one lease early
test: TestEveryReplyIsTheModels
@@ internal/state/account/holds.go
-	end := (now/lease + 2) * lease
+	end := (now/lease + 1) * lease

bug: an allowance that is spent before a promotion that ends sooner
test: TestEveryReplyIsTheModels
@@ internal/state/account/wallet.go
-	cost = w.payFromPromotions(cost, periodEnd)
+	cost = w.payFromPromotions(cost, 0)

bug: a month that turns on a day that it lacks
test: TestEveryReplyIsTheModels
@@ internal/state/account/period.go
-	dayOfMonth := min(time.UnixMilli(s.from).UTC().Day(), lastDay)
+	dayOfMonth := min(time.UnixMilli(s.from).UTC().Day(), lastDay+3)

bug: a customer's time that goes back
test: TestEveryReplyIsTheModels
@@ internal/state/account/chain.go
-	if now = max(now, cu.at); !cu.isSet() {
+	if !cu.isSet() {

bug: an unset level that is freed before its period ends
test: TestEveryReplyIsTheModels
@@ internal/state/account/level.go
-	l.end = max(l.end, periodEnd, l.dayEnd(), l.at+2*hour, l.holds.lastEnd())
+	l.end = max(l.end, l.dayEnd(), l.at+2*hour, l.holds.lastEnd())

bug: a period that has the identity of an earlier one
test: TestEveryReplyIsTheModels
@@ internal/state/account/customer.go
-	cu.start, cu.period, cu.inPeriod = start, max(cu.period+1, now), Amounts{}
+	cu.start, cu.period, cu.inPeriod = start, now, Amounts{}

bug: a deleted customer that is freed too soon
test: TestASweptStoreAnswersTheSame
@@ internal/state/account/customer.go
-	cu.at, cu.period, cu.end = at, period, max(at, period)+1
+	cu.at, cu.period, cu.end = at, period, at

bug: an END that is charged again beside its receipt
test: TestTheInvariantsHold
@@ internal/state/account/requests.go
-	case state == callCharged || c.IfOpen:
+	case c.IfOpen:

bug: a promotion that expires uncounted
test: TestTheInvariantsHold
@@ internal/state/account/wallet.go
-		w.totals[totalExpired] += w.promotions[0].left
+		_ = w

bug: money that ignores what calls hold
test: TestNoLimitIsExceededUnderFixedTerms
@@ internal/state/account/verdict.go
-	if cost := amounts[Cost]; cost > 0 && cost > cu.available() {
+	if cost := amounts[Cost]; cost > 0 && cost > cu.funds() {

bug: a total of an account that passes its bound
test: TestTheCommandThatPassesABoundChangesNothing
@@ internal/state/account/chain.go
-	if ch.customer.wallet.overflows() {
+	if false {

bug: a customer that inherits the refusals of the last one read
test: TestDifferentCustomersCommute
test: TestAReloadedStoreDoesTheSameAndAnErrorChangesNoRecord
@@ internal/state/account/requests.go
-	m.refusals = m.refusals[:0]
+	_ = m
```
