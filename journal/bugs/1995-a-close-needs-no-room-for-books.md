# 1995: A close needed room for its books

## The problem

One close of an open hold had got `OOM` as a store filled. So we filled five replicas with holds for new customers under a plan, and closed them. Of 159,642 closes, 121,342 got `OOM`, and those calls would have been free.

Since [entry 1985](1985-a-spender-could-raise-its-budget.md), books are written only with an amount. So the close made them, out of the margin for growth. Once that was used up, the closes of customers who had books were refused too.

## The options

| option | |
|---|---|
| Document it | A retry does not help until holds lapse. |
| Pad the hold's record | It has no room for the books of 64 long keys, and every call would pay. Not built. |
| **A granted hold writes empty books, which last as long as its own record** | Chosen. They choose no calendar, and cost a write only in a customer's first call. |

The same store now takes 122,801 such holds, and no close gets `OOM`.

A replica that has not applied a hold yet can still refuse its close. That is the known issue of a key that has taken the last room. We met it once in 2,791 closes that went at once to another replica, and never at the same one. So that was most likely the first sighting.
