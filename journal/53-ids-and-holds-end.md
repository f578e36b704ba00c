# Ids and holds end, and can be purged

**Problem.** A spender could fill the store with `TH.ONCE` ids that lasted 95 years. `SCAN` did not show them, `DEL` did not touch them, and backups kept them.

**A longest life.** The default is 7 days for both: idempotency keys are commonly kept for one, and a hold for a long job may need a weekend. The proposer checks it, because a flag may differ between replicas and the state machine must not. For the same reason an edge does not take this `ERR` for an outcome while another copy may have run. We refuse and do not shorten: a shortened id would let a retry charge twice without a word. A transaction that an edge made of several commands goes again in parts, so only the guilty one fails.

**Purging** had three options.

| option | against it |
|---|---|
| A replicated command that removes a prefix. | It conflicts with everything, and its work grows with the store: a stall on every replica. |
| A remembered prefix that the sweeper acts on. | New state to bound, save and compare on every lookup. |
| **List on one replica, and remove each with an ordinary command.** | Not atomic, and a command for each record. |

The last needs one new op, `TH.FORGET`, since settling for 0 already removes a hold. It runs in the RESP front end, so it is the same on an edge, and it needs no room, so it works in a full store.
