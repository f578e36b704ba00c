# Large commands passed a tenant's share

**How it showed.** One `MSET` at each of five replicas gave a tenant 4.8 times its share. Sixty such tenants left another none of its own.

**Cause.** A proposer counted its commands in flight as if every proposer had as many, but not the command in hand.

**The mend.** That one counts five times too. A command that does not fit so, even with nothing in flight, gets `OOM`. A small share has a margin of at least 4 KiB, and room is kept for it, so that single keys still fill it.

That alone still let floods of small commands reach 1.20 times a share, with no fault: a proposer whose commands had landed took a fifth of the rest, before it saw the others' first. So it now takes what a tenant has grown by in the last 250 to 500 ms as what each of the others may be about to add. In 48 floods at five replicas on a crowded machine, the most was then 1.06.

**Still open.** The rule is exact only if proposers start from one state. A command that is held up can land after the others have filled the share, and a replica that lags sees room that is gone. An exact limit needs either a cap of an eightieth of the share on what each has in flight, which would refuse every large value for good, or a round of agreement before each claim. Neither was built. `TestCommandsThatAreHeldUpCannotPassAShare` is expected to fail.

**Tests.** `TestLargeCommandsAtEveryProposerCannotPassAShare` and `TestAProposerThatIsARoundAheadCannotPassAShare`. Two older tests no longer allow 4,000 bytes beyond the sixteenth.

**Cost.** No command can take more than a fifth of what is left of a share. So a tenant that sends only large commands gets `OOM` early: with ten keys of 500 bytes in each, at 85% of 128 KiB. A value of 48 KiB needs about 320 KiB free. A loader that takes a large part of a share within half a second gets `TRYAGAIN` sooner than it did.

**The attack.** A tenant was now refused some commands that would fit its share. [Entry 553](553-a-large-command-was-refused-room-that-was-there.md) mends that.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
