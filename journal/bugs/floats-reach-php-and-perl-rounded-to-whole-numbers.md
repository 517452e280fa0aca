# Columns were described wrongly to drivers

**Found by** a tester (a model), part "apps". Also `boolean-column-is-not-described-as-one`, `alias-is-sent-as-the-columns-real-name`, `information-schema-headings-hide-primary-keys`.

**Showed.** PHP read 12.75 as 13. JDBC read a BOOLEAN as a number, and wrote an aliased column back to another. drizzle-kit found no primary keys.

**Cause.** Floats had 0 decimals, TINYINT(1) the length 4, original names were the aliases, and information_schema's headings were as typed. A binary column that was NOT NULL also lacked its flag.

**Fix.** Each is described as MySQL does. Only a stored column has original names.

**Cost.** None.

**Tests.** `TestColumnsAreDescribedAsDriversExpect`, `TestResultNamesTheStoredColumnBehindAnAlias`, `TestInformationSchemaHeadsItsColumnsInCapitals`.
