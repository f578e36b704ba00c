# 3513: An import lengthened lives and doubled lists

**Found by** an independent check of the Redis side.

**Lives.** Over a slow link, keys ended 13 s late and were called verified. `PTTL` shared a pipeline with the values, and was dated by the end of that. The check then compared two intervals that were just as wide.
Lives now have a pipeline of their own. If that takes over half a second, they are read again while the other pages wait. The check compares the far ends of the intervals, so a vague reading fails it.
`PEXPIRETIME` with `TIME` would be exact, but needs Redis 7 and a right that a reader lacks.

**Lists.** A key that two patterns fitted was written by two pages at once, and the parts of a long list were mixed. A page now leaves out the keys that another has under way.
Skipping the keys that fit an earlier pattern would lose keys wherever our globs differ from Redis's, and would not help when `SCAN` repeats one.

**Tests.** `TestAValueThatIsSlowToComeLivesNoLonger`, `TestAListThatSeveralPatternsFitIsCopiedOnce`.

**Cost.** A fourth round trip for each thousand keys. Not measured.
