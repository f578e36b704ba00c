# 644. A raised rate missed whoever only looked

**How it showed.** Found by attacking the mends of [165](165-a-raised-limit-locked-its-user-out.md) and [570](570-a-lowered-limit-locked-its-user-out.md). Envoy looked at a bucket before each request, and reported the usage after it.
A report overdrew the bucket, and its rate was then raised a hundredfold. The user was told to come back in an hour. An hour later she was told 59 minutes, and it would have taken four days.

**The cause.** A look sets no rate, and a request that is refused is never reported. So the bucket never heard of the new rate.

**The mend.** A look that a bucket refuses is followed by a probe, which charges nothing and sets the rate. Windows need none, since their period is in their key.

**The tests.** The story `envoy/testdata/raised_limit`, with a planted bug in `fronts.patch`. `quota.TestRepliesStayTrueAsLimitsChange` draws limits, periods and bursts at random,
and holds each reply against what its caller finds next. It found nothing in 60,000 steps.

**The cost.** Such a refusal takes a second trip, which is a write, as the refusal of an ordinary call is. Speed was not measured.
