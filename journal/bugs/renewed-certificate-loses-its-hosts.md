# A renewed certificate lost its hosts

**Found by** a tester (a model), part "operator".

**Showed.** After `certs --renew` without `--hosts`, clients that verify the host were shut out.

**Cause and fix.** The names came from the flag alone. Without it, they come from the old certificate. It costs nothing.

**Test.** `TestRenewalKeepsTheCertificatesHosts`.
