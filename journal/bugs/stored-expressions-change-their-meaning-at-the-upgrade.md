# Stored expressions changed their meaning at the upgrade

**Found by** a tester, which was a model, by comparing 915 generated columns before and after an upgrade from 0.8.0.

**Showed.** A sound unique index on FIND_IN_SET became Corrupt: it took a duplicate, and deleted rows were read through it. A CHECK refused its stored rows. Numbers made of PI() printed other digits, and a comparison of utf8mb3 with an emoji failed every write.

**Cause.** Those three were [brought in line with MySQL](find-in-set-ignores-trailing-spaces.md) for stored definitions too. Rows that are older than a generated column work its value out when they are read.

**Fix.** A definition records whether 0.9.0 made it, and an older one is bound as before. So is every query until `upgrade finish`, since one query may run on both kinds of node. An index whose expression has an outdated meaning serves no query by that expression.

**Cost.** One field in a CHECK and in a generated column, from cluster version 8. A query with the text of an old unique index can show a value twice, since it counts spaces that the index does not.

**Test.** `TestStoredExpressionsKeepTheirMeaningThroughAnUpgrade`.
