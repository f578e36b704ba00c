# 4973: A certificate that had ended replaced a valid one

**Found by** an independent check of the clients.

**How it showed.** A running edge was given last year's certificate, or tomorrow's. It took it, and no new client could connect. P75 says that a bad file changes nothing.

**Cause.** A reload checked only that the files parse.

**Mend.** While the chain in force is valid, one that is not is refused and logged. A first mend looked only at the leaf, as an independent check of it showed. The authorities' dates are not checked, since such a file may rightly keep an old one. The files are read every second, so one that begins later is taken when it begins.
A start still takes any, since it has no other. A change of the authorities that comes with such a certificate waits with it.

**Cost.** A renewal that newly carries an ended certificate is refused even if no verifier needs that one, since the process does not know its clients' authorities. The log names it.

**Test.** `TestAValidCertificateIsReplacedOnlyByAValidOne`.
