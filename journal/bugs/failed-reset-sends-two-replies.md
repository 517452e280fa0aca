# Commands of pools went wrong

**Found by** a tester (a model), part "leads" and "clients". Also `pool-commands-fail`.

**Showed.** A reset in a dropped database was answered twice. Long data after COM_STMT_RESET ended the connection, the old `wait_timeout` outlived a reset, and COM_CHANGE_USER gave 1047.

**Cause.** The library's command loop, and a timer that only statements set.

**Fix.** [Our own loop](../command-loop.md) sends one reply, and reads `wait_timeout` before each command. COM_CHANGE_USER gives 1235.

**Cost.** None.

**Tests.** `TestResetOutlivesTheDatabase`, `TestCommandsThatPoolsSend`, `TestResetForgetsTheWaitTimeout`.
