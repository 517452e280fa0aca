# A file's fields in expressions

`@name` is text, as in MySQL, so `NULLIF(@p, '')` and `TRIM(@p)` must see what the file has. Yet a column reads more of a field than that: the import's options, and the file's own type.

**Numbers and times.** The binder marks each place that reads text as a number or a time. There a node reads the text with the import's parser, and hands on SQL's spelling. It goes down through choices, so a constant beside the field keeps its meaning.
Text that is only cut from one field has the file's spelling. Text that is put together may have either, so it is read both ways, and two answers make a bad row.

**Types.** A boolean, a JSON string, a duration and bytes are spelt by the readers for their column. The readers now do so once for each column that takes the field.

**Rejected.**
- Refusing every such expression. `NULLIF(@p, '')` is the usual way to get NULLs from LOAD DATA.
- Giving `@name` a numeric type. It could no longer be compared with `''`.
- Reading Z as +00:00 in all SQL. That differs from MySQL, and changes values that indexes hold.
- One neutral spelling with a mark of its type. The converter would repeat what each reader knows.
