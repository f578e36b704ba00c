# 4973: A certificate that had ended replaced a valid one

**Found by** an independent check of the clients.

**How it showed.** A running edge was given last year's certificate, or tomorrow's. It took it, and no new client could connect. P75 says that a bad file changes nothing.

**Cause.** A reload checked only that the files parse.

**Mend.** While the certificate in force is valid, one that is not is refused and logged. The files are read every second, so one that begins later is taken when it begins.
A start still takes any, since it has no other. A change of the authorities that comes with such a certificate waits with it.

**Test.** `TestAValidCertificateIsReplacedOnlyByAValidOne`.
