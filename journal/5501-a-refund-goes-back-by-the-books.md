# 5501: A refund goes back by the books

**Problem.** Envoy's refund to a budget with a plan was refused, so the books still billed 600 for a use of 100. A call has no id, so nothing says which earlier call it belongs to.

| option | |
|---|---|
| Refuse | No money is made, but the invoice is too high. |
| Remember who paid for each call | A record for each call, and Envoy sends no id. |
| A figure in the books for each source | Books have a fixed price, and any key may be a source. |
| **Undo the open period's figures, from the last key to the first** | Built, as `TH.SPEND` with `REFUND`. |

No key gets more than the books say it paid, and a closed period is never written. A missing counter is not made again, or an expired promotion would come back for good.

**What cannot go back.** Use in a closed period; anything under no plan; and what was paid by keys without a plan, if there are several. The allowance is still given back then. Envoy's caller is told of the rest in `uncounted`.

**Wrong guess.** A refund of which nothing could go back was first answered as refused. The simulator then missed the event that every refusal raises. It is no refusal of quota, so it is granted with an amount of 0.
