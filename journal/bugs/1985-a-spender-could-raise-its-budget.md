# 1985: A spender could raise its budget

## The problem

We tried plans as a gateway with the role `spend`, and asked what it could get that no admin had given it. There were four ways.

| what it did | what it got |
|---|---|
| Named `enterprise` for a key of a customer on `pro`. | That allowance. |
| Held 1,000,000 of it on a promotion, which an admin then `SET` to 500, and closed for 0. | A balance of 1,000,500. |
| Opened each period under a daily plan. A look by a mere reader would do. | The monthly allowance every day. |
| Held its allowance while an admin deleted the key. | The allowance twice, and books that said a balance had paid. |

The third also struck an honest move from a daily to a monthly plan. After three idle days the books were forgotten, with a row that was due for months, and the allowance came again.

## Who may name a plan

| option | |
|---|---|
| Require `PREFIX` | A plan for 100,000 customers has a prefix that fits them all. |
| An admin assigns each key its plan | It alone would stop made-up keys. But it is a step for each customer, and Envoy could not take the plan from a token. |
| **`plans` in the users file, by default none** | Chosen. A gateway that is trusted to choose says so in one line. |

A key that a spender makes up still has an allowance. It raises nothing that another gateway checks, and shows in the books.
We first exempted the keys that a user owns. But an overdraft is that of the last key, which may be another, and our own test found that.
A script's call carries a right for each key and no list, so there a plan needs the keys' admin. Envoy admits a call that fails, so a plan that is not listed refuses.

## Periods

Our first idea was to carry the use over until the end of every calendar that had been named. Then one stale gateway with the old billing day would cost a customer a month.
So only a calendar with *longer* periods counts, and it lengthens the open period. And books are written only with an amount.

## Holds below zero

| option | |
|---|---|
| Document it | That was so, and an honest `SET` that forgave a debt made money too. |
| Any `SET` of a negative balance drops its holds | It changes what `TH.SETTLE` does for programs of version 0.1. |
| **One bit in the counter's set of holds** | Chosen. Only a `SPEND`'s hold sets it, and it takes no room. |

## A plan that is cut during a call

A ledger of 22,393 calls under faults was exact. But 38 of the 60 customers whose plans kept changing had a debt on the key with the plan, which no top-up of their prepaid credit would ever pay.
What was held there paid first, even when the allowance was no longer there. Now the next keys pay that part.
