# 5101: A debt ended with the credit that carried it

**How it showed.** A close left −400 on a pack of credit with an expiry. Then the key expired, and a top-up of 1,000 gave 1,000. An overdraft came anew in the same way.

| option | why not |
|---|---|
| No key below zero ever expires | Redis's limiters count below zero with `DECRBY`, and rely on the expiry. A blind add that crosses zero would not commute. |
| Keep the debt in the books | `GET` and `TH.ADD` would have to know of books, and a key without a plan has none. |
| Drop the expiry whenever a `SPEND` leaves the balance below zero | Hold all of a promotion, overdraw by 1 on another call, close the first at 0: the promotion is lasting credit. |
| Put the expiry off until the last open hold ends | A script's draft does not know that time, so its replies would differ from the machine's. |

**Mend.** When a key's balance pays for a `SPEND` and is then below zero, the key loses its expiry if it would owe even with all its holds back.
Otherwise it lasts for at least a day, and the closes of those holds decide. A hold that is closed later than that finds its credit expired, as before.

The first version also looked at keys that only held a share. `TestAHoldOfAllowanceChangesNoReplyAboutTheBalance` showed that a hold of allowance then changed an expiry.

`TH.DEBIT`, `TH.SETTLE` and `TH.ADD` are unchanged. With them an expiring key is a period's budget, as in `SET budget 1000 NX EX 86400`, and a debt that stayed would shut its customer out for good.
