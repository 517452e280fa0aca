# SHOW CREATE TABLE panicked, or printed another table

Scripts: check-with-arithmetic-stops-every-dump, dump-misprints-definitions-and-does-not-restore, show-create-prints-another-table.

**Found by** a tester (a model), parts "operator" and "writes".

**Showed.** A CHECK with arithmetic stopped the dump. Labels, comments, ESCAPE, brackets and a YEAR's default were misprinted, so restores failed or differed.

**Cause.** The engine printed its own tree.

**Fix.** `backend/definition.go` prints the stored definition, with one quoting function.

**Cost.** A CHECK's keywords are in lower case, as in MySQL.

**Test.** `TestShownDefinitionMakesAnEqualTable`, `TestDefinitionIsShownAsMySQLSpellsIt`.
