# 1152. A denied call began an outage

**How it showed.** Suspected by a tester, from the code, and shown by a test. After a call that got `PermissionDenied`, a quiet edge took the cluster for silent. It would fail the calls that it shed at the start of the next burst, and Envoy by default admits those.

**The cause.** The edge noted a question to the cluster before it had checked the user's rights. A denied call is never sent, so no answer ended the wait.

**The mend.** The rights are checked first (`envoy/charge.go`).

**The test.** `envoy.TestADeniedCallBeginsNoOutage`, which fails without the mend and has a planted bug.

**The cost.** A call's commands are checked once more. We did not measure that.

**Left open, and since [mended](1047-a-lull-looked-like-an-outage.md).** A call that was sent and refused leaves the wait running too, and so does one whose connection closes first.
The edge's Envoy calls alone cannot decide this. Two that are shed a second apart look the same whether other clients flood a sound cluster, or fill the queue of one that is down. To forget the first would refuse such calls in a real outage, where Envoy's failure mode must decide.
A mend needs the backend to say when it last answered anybody.
