# All of a statement is heeded or refused

The parser knows more than Bulkhead does, and whatever nobody read was ignored. Three checks in `sqlexpr` turn that round, when a statement is parsed.

| Check | Catches |
|---|---|
| `Respell`, on our own tokens | What the engine's tokenizer reads otherwise than MySQL's, and chains that would overflow the parser's stack |
| `vet`, on the tree | Any field that is set and not in the table `heeded` |
| `vetDefinition`, `vetHints`, on tokens | Clauses of which the parser keeps nothing |

`Walk` goes by reflection. A walker written by hand would be quicker, but the library's is one, and it had missed WINDOW, EXPLAIN and a UNION's WITH and ORDER BY.
Rows of VALUES have a short path. The test fills each field of each listed node, and fails if a new version of the parser adds one.

Wrong guesses:
- The engine's tokenizer could not bound depth, since it recurses itself on `NOT NOT …` and on adjacent strings.
- Hints are not in the tree's `Comments`: the parser loses them there.
- INVISIBLE may be a name. It is a keyword if the statement no longer parses once the word is quoted.
- One bound on tokens could not serve: 20,000 ORs are ordinary, and 20,000 additions take minutes. So ORs are balanced first, and the tree has its own bound.

Stored defaults, CHECKs and conditions skip these checks, so that every stored table opens.
