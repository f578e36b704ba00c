# 4502. A flood refused every request with many descriptors

**Found** while mending [3907](3907-three-needless-waits-and-refusals.md).

**The cause.** A call without room is judged from a gist of fixed size, which had a place for every descriptor.

**The mend.** At the 257th, the gist drops those that have no bearing on the verdict, and takes no more of them. Those are descriptors with no rule, or with an unlimited one that offers no alternative and replaces nothing new.

**The tests** are `envoy.TestAFloodAdmitsManyDescriptorsThatCannotRefuse` and `TestSkimmingFindsTheLimitsAmongAnyNumberOfDescriptors`.

**The cost.** Such an answer has no statuses. An unlimited rule in `quota_mode` now counts among a request's 256 limits, with or without a flood. Version 0.2 counted every descriptor.
