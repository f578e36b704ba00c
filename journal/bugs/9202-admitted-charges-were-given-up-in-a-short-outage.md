# Admitted charges were given up in a short outage

**Found by** an independent check of the clients.

**How it showed.** With the edge paused for 6 s, 1 to 2% of a run's charges were served and never charged.

**Cause.** A try could run 27 s late, and a receipt lasts 30 s. So 3 s after a try in doubt the end said `IFOPEN`, which never charges what has no hold.

**Mend.** With windows, a repeat is safe for `keep` less 2 s.

**Cost.** It needs format 11. After a longer outage those charges still go to `on_lost`, since nothing then tells whether they ran.

**Tests.** In `packages.TestEveryClient`: "a charge that is on its way as an outage begins is charged after it".
