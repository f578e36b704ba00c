# 1741: What a bucket gets back

## The problem

`TH.CLOSE` gives unused tokens back. If the bucket has filled up since they were taken, and others have emptied it again, a refund lets them pass its limit.
The right refund is the least debt that the bucket has had since the draw, and a bucket stores only when it will be full.

## Options

[experiments/bucket-refunds](../experiments/bucket-refunds/model.py) models a million tokens a minute. Calls hold 4,000, use up to 2,000, and last up to ten seconds.
At 8 calls a second the bucket is often full, and at 25 it is always short.

| the most that goes back | closes that give too much, at 8 | share of the limit that is really used, at 8 | at 25 |
|---|---|---|---|
| all that is unused | 78% | 45% | 98% |
| the debt just after the draw, less the refill since | 0.4% | 45% | 97% |
| **the draw, less the refill since** | 0 | **25%** | **25%** |
| the larger of those two, the first also less all refunds since | 0 | 45% | 96% |
| exact | 0 | 45% | 98% |

## The choice, and what is wrong with it

The third is built. It is the only safe one that needs nothing in the bucket, and it is exact for a lone call or a slow bucket.

We guessed that it would cost little, and modelled it only afterwards. On a busy bucket it gives back 2% of what is unused, since the refill during one call is many times its hold.
Such a customer is limited by what calls hold, and not by what they use. The guide therefore recommends a window for tokens, or holding in small steps.

**The fourth should replace it.** It needs one more word in a bucket: the sum of its refunds, begun at a hash of its time so that a bucket which ended and was made again does not pass for the old one.
A bucket already fills the 33 bytes that every key is counted for, so that word must be counted apart, as an opaque value is, or every key's room grows. The draw would keep `ends` plus that sum, in 8 more bytes.

**Since then,** [entry 1770](1770-a-bucket-counts-what-is-taken.md) has built that bound.
