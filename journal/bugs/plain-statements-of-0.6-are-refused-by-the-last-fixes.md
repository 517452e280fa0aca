# New guards refused four plain statements

**Found by** a tester (a model), who tried their fixes.

**Showed** as refusals of a new CHECK with a Z, of an export in a folder of two letters, of a date that CONCAT had put in order, and of a JSON number in a field.

**Cause.** The proof of a CHECK counted as a write. Such a folder passed for Delta's random prefix. Text that an expression had made was judged as the file's.

**Fix.** A proof is evaluated as its CHECK is. No policy opens only a random prefix, so that path gets a warning. The other two are still refused until the option is given. Doubting only a text that holds a whole field was tried, and undone: a JSON string, or a number whose sign was moved, was then misread in silence.

**Cost.** None.

**Test.** `TestAWriteDoesNotDropTheZOfATime`, `TestAWildcardDoesNotTakeARefusedListingForNoTable`, `TestAFieldWithTwoReadingsIsRefusedInAnExpressionToo`.
