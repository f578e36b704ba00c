# 5500: A debt could still end with its key

**What [5101](5101-a-debt-ended-with-its-credit.md) left.** An `EXPIRE` after the debt ended it, as with a promotion that paid only part of it. So did the day of grace, if a hold that might have covered the debt was longer, was raised, or was closed by `TH.SETTLE`.

**Mend.** A counter has two marks, in spare bits of its expiry. One tells a `SPEND`'s debt from a limiter's negative count: such a key takes no expiry, and each raise, close or settle of its holds looks at the debt again. The other says that it has had a hold of over a day. The key then gets no grace, but loses its expiry at once.

| option | why not |
|---|---|
| Put the expiry off until the last hold ends | A script's draft has one node for all open holds. After it has closed the last, it cannot know the one before. |
| A key that is below zero does not expire when its time comes | A blind add that crosses zero would decide whether the key, and that very top-up, still exist. |
| `SET` clears the mark | *The first version.* `INCREX` is committed as a `SET`, and the checker's random test showed a debt that took an expiry after it. |

**The cost.** A marked counter takes 8 bytes more, and the general path. If a hold of over a day does make a debt good, what is left of that credit lasts: the error is in the customer's favour, and at most the credit.
