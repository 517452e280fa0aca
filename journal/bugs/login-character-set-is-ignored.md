# Three things that a login asks for were ignored

**Found by** a tester (a model), part "clients". Also `native-password-client-is-refused`.

**Showed.** A latin1 client found no rows, and a client of `mysql_native_password` got 1045. A lead says that mysql-connector-python hung with `compress=True`.

**Cause.** Nothing read the login's character set. An empty answer was taken for an empty password. A client that claims compression, which is not offered, waits for compressed packets (from reading: that driver was not to be had).

**Fix.** The login sets the session's character sets, under which all but ASCII in statements and parameters gets 1235. The challenge is sent again. A login that claims compression gets 1235.

**Cost.** UTF-8 that is sent under the name of latin1 is refused.

**Tests.** `TestLoginsThatNeedCare`.
