# Anybody could forge the line that tells an operator to charge

**Found by** an independent check of the guards between tenants.

**How it showed.** A reader with no prefix sent an end with a `limit` for another tenant's account. The log said `reported usage is lost`, with a ready command for 900,000 and no user. No denial was audited.

**Cause.** The descriptor was refused for its form before anybody asked for the user's rights. A denied report that was well formed got the same line, with the user only in its error.

**Mend.** A report's rights are judged first. One that is denied is audited, and has a line of another wording with no command. It is still counted, since a real Envoy may lack a right. Every line names its user.

**Cost.** None.

**Test.** `envoy.TestNobodyCanMakeTheLogSayToChargeAnother`.
