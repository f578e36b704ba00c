# 4512. An earlier verdict of overload

**The problem.** A first verdict needs [200 ms of excess](880-a-sudden-load-was-taken-for-an-overload.md), so a slight overload is noticed late. **It still is.**

**Tried.** A user that had been ahead of its share for four intervals in a row needed only 40 ms of excess, and still the trial.

In the model, the slight overload then got its verdict within eight intervals. But `TestBelowCapacityNothingIsRefused` failed: a swell of 200 ms at one and a half times the capacity had 1,786 of 63,998 commands refused. So it was not kept.

That swell is steeper and longer than the overload in the known issue's test. No rule that goes only by the excess so far can pass both.
