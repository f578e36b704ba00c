# 4100. An expected failure names its symptom

**Found by** an independent reading of the project's history.

**How it showed.** `knownbug.Expect` passed on any error. A lag of a minute that grew to an hour, or a `TRYAGAIN` that became a wrong value, would have passed as the known bug.

**The mend.** `Expect` takes a regular expression, and the error must match it. Where a failure has a size, the expression bounds it to what is seen today, to about an order of magnitude.
Typed errors with limits would bound it more exactly, but each of the 90 tests would have needed a type.

**The test.** `knownbug.TestATestFailsOnceItsBugIsGoneOrDiffers`.

**The cost.** None in the product.
