# 360. A full store lifted bans

**How it showed.** Found by attacking the mend of [167](167-a-full-store-let-envoy-admit-exhausted-users.md). In a full store, a rule
that allows nothing, or a budget under `charge: always` that had never been paid into, failed the call. Envoy admits
such a request, so any made-up account was served for free. So was one whose debt could grow no further.

**The cause.** Only the checks of a `TH.ALL` with several were looked at after an error. And where the look did refuse, a
rule under `charge: always` was charged next, and that charge's `OOM` took the refusal's place.

**The mend.** A check whose own charge fails for a lasting reason is looked at, which needs no room. If it would
refuse, it does. Otherwise the error stands.

**The test.** The story `envoy/testdata/full_store`, and `envoy.TestADebtThatCanGrowNoFurtherStillRefuses`.

**The cost.** One more trip for such a call, and an allocation or two for every call. Not measured.

**The attack.** Somebody else sent 4,000 random calls to a full store and 4,000 to a full share, with 16 kinds of rule. No ban, empty budget or spent limit let one through.
They found [575](575-a-refused-request-drained-a-budget.md).
