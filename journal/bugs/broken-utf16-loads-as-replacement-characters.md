# Decoders changed what they could not read

**Found by** testers (models), parts "files" and "leads". **Tests:** `TestDecodersReplaceNothing`, and `TestPlainValuesMayBeFollowedByPadding` for INT96.

| Script | Cause | Fix |
|---|---|---|
| broken-utf16-loads-as-replacement-characters | The decoder's U+FFFD was looked for only if `encoding` was given | It is whenever a decoder ran. The library cannot tell a real U+FFFD from its own, so such a UTF-16 row is bad too. |
| json-column-takes-half-a-surrogate-pair | Both JSON parsers replaced it | Both refuse it, with 3140 |
| parquet-json-column-loses-digits | Parquet's JSON type counted as plain text | Into a JSON column, it is judged as JSON Lines is |
| dump-loses-a-leading-byte-order-mark | U+FEFF was kept only before a binary column | Under a dump's dialect it is kept before text too |
| fastparquet-int96-is-called-damaged | The page's padding went to the decoder | Only the values do |
| headerless-file-with-cr-line-ends-is-refused | The guess counted every quote, and looked at a CR inside quotes | It opens a quote only at a field's start |

None costs measurable work.
