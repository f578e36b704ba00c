# 4006: A schedule kept its first secret

**Found by** an independent check of the operator's tools.

**How it showed.** The operator's secret was replaced, and every later try of `backup --every` got 401.

**Cause.** It read `--secret-file`, `--tls-ca` and AWS's credentials file once.

**Mend.** It reads them for each backup.

**Test.** A case of `TestArchives`.

**Cost.** New connections for each backup. Not measured.
