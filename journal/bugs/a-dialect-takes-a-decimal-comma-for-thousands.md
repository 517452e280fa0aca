# A dialect took a decimal comma for thousands

**Found by** a tester (a model), part "files".

**Showed** as 1125 for `1,125` under any dialect.

**Cause.** A dialect implied `decimal_separator = '.'`, which also says that commas group thousands.

**Fix.** The implied point settles only points. A lone comma before three digits is refused unless the statement gives the separator.

**Cost.** `Options.GivesPoint` waits for cluster version 8, so a statement with a dialect and `decimal_separator = '.'` does too. Labels leave it out.

**Test.** `TestADialectLeavesACommaInDoubt`.
