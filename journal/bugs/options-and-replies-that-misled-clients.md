# Options and replies that misled clients

**Found by** testers (models).

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `ENCRYPTION='Y'` succeeded, and rows were on the disks in plain text. | Unknown table options were ignored. | It and its kin give 1235. | `TestOptionsThatPromiseProtectionAreRefused` |
| Under a declared `utf8mb4_0900_ai_ci`, a unique key took `AB` and `ab`. | A bare `CHARSET` meant the binary default, while the server named MySQL's. | It keeps the inherited collation, and the server names its own default. | `TestBareCharsetKeepsTheInheritedCollation`, `TestServerNamesTheCollationThatItGives` |
| Node's `mysql` gave `changedRows` 0. | OK packets had no text. | They have MySQL's, compared with 8.4.2. | `TestRepliesSumUpTheirWrites` |
| `mysqladmin status` got 1047. | The command was missing. | It and its kin are answered, or refused by name. | `TestCommandsOfAdminToolsAreAnswered` |
