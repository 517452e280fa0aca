# Answers that stay different

The tests in test/sql/known_answers_test.go are expected to fail. No fix was built, for this reason.

**unique-key-merges-text-that-mysql-keeps-apart, and the Thai order in small-silent-differences.** A key's bytes and its shard come from the collation's weights.
Changing them in place would lose the stored rows that have those characters. New weights need a version on each index, and then comparisons, which know only
a collation's name, would disagree with one kind of index on order. Refusing the characters would refuse ordinary Thai, in which U+0E33 is common.
