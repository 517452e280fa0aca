# Connections held a node's memory without limit

**Found by** a tester (a model), part "clients". Also `client-that-stops-reading-is-never-ended`.

**Showed.** 2,300 idle connections took a 200 MiB node past 300. A client that stopped reading kept its locks and memory for ever.

**Cause.** Nothing counted connections, and writes had no deadline.

**Fix.** `max_connections` follows from `--memory`, and further ones get 1040. Each write has `net_write_timeout`.

**Cost.** The smallest node takes 672 connections. A reader that pauses for a minute is dropped, as by MySQL.

**Tests.** `TestConnectionsAreLimitedByMemory`, `TestClientThatStopsReadingIsDropped`.
