# 164. The JSON API merged names

**How it showed.** Fifty holds of 100, whose names ended in different halves of surrogate pairs, were all
granted on a budget of 100. Two names in Latin-1 were one key.

**The cause.** Go's JSON decoder turns whatever is not Unicode into U+FFFD. Its encoder does too, so `/v1/get`
altered a string that is not UTF-8.

**The mend.** Such a name gets 400, and such a string is shown as `base64`.

**The test.** `web.TestNamesThatAreNotUnicodeAreRefused`, `TestAStringThatIsNotTextIsShownExactly`.

**The cost.** A client that sent such names is now refused.

**The attack.** Somebody who did not write the mend tried malformed queries, which get 400, and read how the gate's keys and
`Idempotency-Key` are made. No two names became one.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
