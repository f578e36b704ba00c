# 167. A full store let Envoy admit exhausted users

**How it showed.** In a full store, a user with an empty bucket named a path or a model that had no key yet.
The call failed, and Envoy admitted 100 of 100 requests.

**The cause.** A `TH.ALL` with one new key gets `OOM` as a whole, so the empty bucket was never asked. And
after an error outside the `TH.ALL`, its checks were asked whether no hits would fit, which they always do.

**The mend.** After an error that a repeat would meet again, each check is looked at by itself, against the
hits of the request. If none refuses, they are charged one by one: judging alone would not do, since a bucket
that is never charged is never empty. After an error that may pass, the checks are looked at in the same way,
and not charged.

**The test.** The story `envoy/testdata/full_store`.

**The cost.** Two more trips to the replicas for such a call. Its charges are then not one step, so in a race
one limit may be charged while another refuses. With `failure_mode_deny`, a call that fails in this way has
been charged, and says `UNKNOWN`.

**The attack.** Somebody who did not write the mend named new keys that should have refused: a ban, and an account that had never
paid. Both got through ([360](360-a-full-store-lifted-bans.md)). A race in the charges can waste one, but admits nobody, since each is judged again.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
