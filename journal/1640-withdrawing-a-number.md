# 1640. Withdrawing a number, and room beside a dead session

[1464](bugs/1464-a-killed-edge-kept-a-new-client-out.md) left two faults with one cause. A write whose first copy was lost with a connection, and whose later copies got `OOM`, kept its number for five seconds and then got `UNKNOWN`. Meanwhile replies piled up behind it, and an edge that was killed left those for ten minutes.

**The write.** Format 8 has a withdrawal: an empty command under the same number. It conflicts with every copy, through the number's slot. It answers with the outcome if there is one, and otherwise leaves an outcome that stops all copies. The refusal now comes one round trip later. The outcome reuses the fingerprint that already answers for any command of its number, so nothing new is stored.

- We considered letting the proposer look the number up before it says `OOM`. That finds a copy which has run, but cannot stop one that is still on its way.
- An edge withdraws for the Go clients behind it too. An edge of several groups does not offer withdrawals to its clients, since one has no key to route it by.
- Format 7 cannot do this, which stays a known issue. There the client numbers later writes in another session, so that nothing piles up.

**The room.** Any slow command can still make a pile, so the admission changed too.

| option | why not |
|---|---|
| End idle sessions sooner | A persistent write is retried for the whole horizon, and format 7 must keep its meaning. |
| Count every session's unacknowledged replies twice | A healthy edge would lose a third of its room, and two dead ones would still shut a third out. |
| Drop the extra weight of a new session | A dead session takes the whole share, so that frees nothing. |
| **Refuse a session early only while it is 64 numbers beyond one that has not run** | Chosen. Such piles stop at a third of the room, and new sessions fit up to two fifths. |

**A flaky test was the test's fault.** `order.TestHoldsExactlyWhatMustWait` failed for about one seed in a hundred. Its property held every time. Its last line required that some transaction had begun with a plain debit, and seed 90 drew 40 joined writes with none of those first. It now counts all writes, and `TestWhatCombines` has the debits as a fixed case.
