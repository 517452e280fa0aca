# latin1-client-gets-json-in-utf8

- **Found by** a tester, which is a model, in its part "clients".
- **Showed:** A latin1 client got JSON in UTF-8 beside text in latin1, and lost its connection on an ENUM member that it could not spell. It could not bind a BLOB with bytes over 127.
- **Cause:** Each of the engine's types converts its own text. JSON does not, and the encoder reads past the end of a character that it lacks. Every string parameter was checked as text.
- **Fix:** The engine prints in UTF-8, and `printRow` converts all text. A parameter of a BLOB type is not checked.
- **Cost:** JSON that the client's character set cannot spell gives 1235, as text does. Under utf8mb3 it is sent as before.
- **Test:** `TestEveryKindOfTextIsSentInTheClientsCharacterSet` and `TestBlobParameterHasNoCharacterSet` in test/sql.
