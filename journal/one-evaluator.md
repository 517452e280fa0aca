# One evaluator for statements, jobs, CHECKs and defaults

`sqltype.Bind` compiles stored text under a session. A statement gives it its own; a job makes one with `NewSession` from the zone's name, the time,
the collation, `sql_mode` and typed variables, which its plan carries. `Judge` applies strict mode. Every value reaches a column through `convert.Assigner`.

| Question | Chosen | Tried or weighed |
|---|---|---|
| Variables in a job | Carried with their types, and set in the job's session | Spelling them as constants: no text has a variable's collation at a variable's rank. The pasted text stays for labels, so they match across the upgrade. |
| A CHECK's collation | The writer's connection's, as INSERT has always had it | Fixing it at CREATE, as MySQL does: stored tables have no such record, and INSERTs that work would fail. |
| Strictness of a job | A row fails it unless another conjunct rules the row out | Failing on any row: `night = x AND code = 0` would fail on other nights, where a statement with an index succeeds. |
| A TIMESTAMP's default | Stored as text with `+00:00` | A new field for the zone. Text without an offset keeps its old meaning. |
| The engine and CHECKs | It is shown none, but for information_schema | Guarding each expression against the unresolved columns that it makes for SHOW CREATE TABLE. |
| A job that spans an upgrade | Begins again only if verification fails | Always beginning again: that redoes jobs that read alike, and needs files that a drafted job has finished with. |

A wrong guess: that a default, once converted, could pass through the engine's conversion unharmed. That checks a TIMESTAMP's range on the session's clock.
