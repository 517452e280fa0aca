# Salting passwords without locking drivers out

Until 0.5.0, `IDENTIFIED BY` stored SHA1(SHA1(password)) and its like for SHA-256. A tester (a model) read root's from `mysql.user`
with a read-only account. A copy of a meta's folder gave the same.

Both of MySQL's challenges can be checked only against those unsalted digests. MySQL keeps them in memory, and asks for the password
itself after each restart.

| Option | Outcome |
|---|---|
| Only a salted hash, as in MySQL. The client sends its password by TLS or RSA. | Built, and kept as the fallback. Five of the 19 client settings below cannot log in so: Node's `mysql` with or without TLS, and without TLS `mysql2`, MySQL's own client, and PyMySQL without `cryptography`. |
| Hide the digests in `mysql.user` | Not built. A meta's folder would still have them. |
| A salted hash, and the digests encrypted under a new key file | Not built. Every upgrade would need that file copied to every node. |
| The same under the member key alone | Not built. `certs --renew` replaces that key, and nodes with the old and the new one run side by side. |
| The same, once under the member key and once under `root.password` | Chosen. Every node has both files already, and either can change while the other opens the digests. |

The salted hash is PBKDF2 of the SHA-1 digest, not of the password. So the first node that starts rehashes all old accounts, also those that never log in.
Rehashing at login, the first plan, would not have worked: a challenge does not reveal the password.

**Checked once** with the `mysql` 8.4 and `mariadb` 10.11 clients, PyMySQL with and without `cryptography`, Node's `mysql` and `mysql2`, PHP's mysqli,
and Perl's DBD::mysql and DBD::MariaDB, each with and without TLS, and PDO without. All log in on a new cluster, after a restart and after `certs --renew`.
With both secrets replaced, the five above fail until their account has logged in once by another client. Go's driver is in `test/sql/passwords_test.go`.

**Limit.** Whoever has the hashes and one of the two secrets gets the unsalted digests. The member key gives the whole cluster anyway.
