# One certificate for all members, checked by a fixed name

**Problem.** Members talk mutual TLS from the first commit. The usual certificate names its host, so every new machine,
proxy or network namespace needs the authority's key and a new certificate. A fleet of 400 machines is made and thrown
away in minutes, and the fault tests put proxies between members.

**Options.**

| Option | For | Against |
|---|---|---|
| A certificate per host (not built) | One leaked key names one host | The authority's key is needed for every new machine. Any member can read and write every shard anyway, so the host's name would authorise nothing. |
| A certificate per member, checked against the shard map (not built) | A member could be shut out | The metas must be reached before there is a map, and etcd needs its own rule. |
| One certificate, checked by authority and a fixed name (ad59d2b) | The same files everywhere | No revocation: a leaked key means new credentials on every member at once. |

**Choice.** The last. `--hosts` adds real names for browsers and MySQL clients, and members ignore them. The certificate
is backdated a year, so that a clock that is behind cannot keep a member out.

The HTTP ports have a password of their own rather than SQL's accounts. Metas have no accounts, and the status page is
needed most when the catalog, where the accounts live, has no majority. That showed in use: with two of three metas killed,
`bulkhead status` could not log in, while the page still named the two.

**Checked by.** `TestNoPortAnswersWithoutCredentials` asks the kernel for each member's listening sockets, so that a port
that a library opens is not forgotten. It tries each with no certificate, with another cluster's, and without TLS.

One certificate also lets a TLS session from one member be resumed with any other, under a ticket key derived from the private key.
A handshake then took 0.85 and 1.04 ms of CPU, against 1.52 and 1.54, and each still makes a fresh key exchange. Dropping the
post-quantum half of that would save 0.4 ms more, and was not done.
