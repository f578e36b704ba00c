# 150. A visitor's trace broke Envoy's connection

**How it showed.** With tracing on, one visitor sent 20 KB of `tracestate`. Another customer had 700 of 1,616
requests fail, and was charged for 394 of those. No metric showed it.

**The cause.** Envoy passes that header on. HPACK's decoder must keep a string whole, so we capped strings at
16 KiB, and an error in HPACK ends the connection, which all visitors share.

**The mend.** A filter before the decoder swaps each long string for a short one that has the same effect on
HPACK's table, and drops the bytes as they come. Headers that we do not use no longer count against a limit,
short of 1,024 frames. What the transport refuses is counted in `tallyhouse_envoy_calls_total`.

**The test.** `rpc.TestLongHeadersHarmNoCall`, `TestAbridgingChangesOnlyLongStrings`,
`envoy.TestACallThatFailsBeforeItIsReadIsCounted`, and with real Envoy
`examples.TestNothingThatAVisitorSendsFailsEnvoysCall`.

**The cost.** One more pass over each block of headers. Not measured.

**The attack.** Somebody who did not write the mend read the filter against HPACK's rules, and found no way to part the two tables.
But the headers that we keep had lost their limit ([361](361-a-stranger-kept-long-headers-unpaid.md)).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
