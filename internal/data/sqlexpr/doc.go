// Package sqlexpr evaluates SQL's scalar expressions as MySQL 8.4 does, on go-mysql-server's parser and types.
// Queries, writes, the nodes' filters, and the defaults and CHECK constraints of imports all use it, so they agree.
//
// An expression is made in four steps:
//
//  1. [Parser] respells text that the engine would misread or refuse.
//  2. [CorrectTree] marks the operators in the parsed statement.
//  3. As the engine builds the expression, it gets its functions from [Function], and the marked operators are replaced.
//  4. [CorrectExpression] converts the operands of comparisons and conditions.
//
// [Printable] then gives its values MySQL's text, and [Declarer] the type that MySQL tells a client.
//
// A function is a builtin (builtin.go, function_*.go) that names a conversion for each argument (conversion.go). The conversions
// read values by MySQL's rules (packages sqlvalue and sqljson). No result may be longer than max_allowed_packet.
// MySQL's answers are in test/sql/testdata.
//
// # Where MySQL has several answers
//
// Where MySQL's answer depends on its plan or its C library, this package has one:
//
//   - In an hour that the session's zone repeats, TIMESTAMPs compare, group and sort by their instants, as MySQL's do
//     through an index. Against a constant or a DATETIME, such as what COALESCE gives, they go by the clock. A copy
//     keeps its instant.
//   - A RANGE frame over TIMESTAMPs goes by instant there, and by clock if it has a distance. MySQL sorts by one and
//     measures by the other.
//   - A FLOAT 0.1 that LAG merges with a BIGINT prints as 0.10000000149011612, and as 0.1 when it is merged with text.
//     MySQL's digits vary with the function.
//   - Constant text that is no date gives 1525 in an IN beside a date, as it does in MySQL under =.
//   - The parameter 27 equals the YEAR 2027, as it does in MySQL through a non-unique index, but not otherwise.
//   - A FLOAT(8,2) that holds 1.23 equals 1.23e0 and '1.23', as it does in MySQL's WHERE, but not in its select list.
//   - It is also IN a subquery whose DOUBLE(12,4) holds 1.23, as it is under =. MySQL's semijoins compare all digits.
//   - It is not BETWEEN 1.23 AND 1.23, as in MySQL under NOT. MySQL's WHERE reads equal bounds as =.
//   - DOUBLEs are added in the order of the index that is read. Past 100,000 of them, the nodes add with less rounding.
//   - A quotient keeps its spare digits in SUM and AVG. MySQL rounds it first if it groups in a temporary table.
//   - A CAST of AVG to an integer rounds a half away from zero. Some of MySQL's plans round to even.
//   - Trigonometric functions, logarithms and powers give the nearest DOUBLE.
//
// # Stored expressions
//
// A CHECK, generated column or index keeps the meaning that its rows were stored under. If 0.6.0 or a dump made it,
// BETWEEN and CASE … WHEN compare JSON as < and = do. If 0.7.0 or a dump made it, an ENUM that IF or CASE has chosen
// counts as its label's number. One from before 0.9.0 is bound [Unrevised].
//
// Text constants in a CHECK or a default have the writer's collation.
//
// # Collations
//
// JSON_VALUE against ->> goes by the latter's utf8mb4_bin, which ignores trailing spaces. Under 0900_as_ci and
// 0900_as_cs, ordering a text with ŀ, ӥ, a Roman numeral or a digraph such as ǆ gives 1235. So does a comparison under
// a language's collation if a text goes beyond ASCII, or has a pair that some language reads as one letter, such as aa
// or ch.
//
// # Parameters
//
//   - A parameter that is sent as text takes the type of the numbers or times beside it in arithmetic, comparisons,
//     CASE, IF, COALESCE, GREATEST, LEAST, LAG and LEAD, also through ABS, CEIL, FLOOR and ANY_VALUE. With none beside
//     it, it takes that of the column or CAST that the result goes to, also through NULLIF and an INSERT's UNION. In
//     ROUND, TRUNCATE and FORMAT it is a DECIMAL. Where a count is wanted, as in INTERVAL ? DAY or LEFT(s, ?), it is
//     rounded.
//   - A parameter that is a number and no date, such as a count of seconds, is NULL when it is compared with a date.
//     That warns, and so fails a write (1292), even one that meets no row.
//   - A BLOB parameter that is valid UTF-8 is text. LEFT, SUBSTRING, CHAR_LENGTH and their like count its bytes, and
//     what they cut from it is binary if it splits a character.
//
// # Rare cases that give 1235
//
// docs/mysql-differences.md lists the missing features. These cases are refused too:
//
//   - Queries: the hint SET_VAR unless it is about plans; a subquery in SHOW … WHERE; a column and a variable of one
//     name; a second use of a common table that calls RAND or UUID; placeholders both inside and outside a version
//     comment.
//   - Writes: a subquery on an INSERT's own table after its first row; a date or time stored as a number without CAST;
//     IGNORE of a misspelt date or time, or of an update to a dropped default; a parameter under 100 for a YEAR in a
//     UNION with other types.
//   - Dates and times: SUM, AVG or an INTERVAL of days on a TIME; comparing JSON or a YEAR with a date or time; LEAST
//     of a date and what is none; GREATEST or LEAST of a parameter that stands for a date or TIME and is a number or
//     oddly spelled (1292 if it is of the other kind); GREATEST or LEAST of a date and text, as a number; an oddly
//     spelled date in an IN of dates and text, or text that is no date and is not found there; a TIME of 32 hours or
//     more in JSON; JSON_TYPE of a string from a document that the expression makes with a date or time; an INTERVAL of
//     2^63 or more that is unsigned or text; a TIME BETWEEN a date and text; weeks, LAST_DAY, DATE_FORMAT and INTERVAL
//     in the year 0; parts of a date such as 2026-01-00; a YEAR column against a fraction.
//   - ENUMs: one that IF, CASE, NULLIF, ELT, MIN, MAX or a UNION with NULL has chosen, as a number or a condition.
//     MySQL takes its place or its label's number, by its plan. Inside the choice, write tier + 0 or CAST(tier AS
//     CHAR).
//   - BITs: one that IF, CASE, NULLIF or ANY_VALUE gives, or that COALESCE, GREATEST or LEAST chooses among BITs alone;
//     one compared with a string, a time or JSON; one as a date, a time or JSON, or stored in a column that holds no
//     numbers. Write flag + 0. An ALTER TABLE that would make BITs of strings or floats.
//   - A FLOAT(M,D) that UNION, LAG or LEAD merges with anything but numbers. CAST it to CHAR.
//   - Parameters: a fraction in +, -, * or % with a DATE, or as text with a YEAR; a quotient or COALESCE of parameters
//     there; a DATE divided by a DOUBLE (use INTERVAL or CAST). Text with a fraction in CAST AS YEAR, or as a count
//     after a choice with NULL. A bit operation whose operands are all sent as text. In INSERT … VALUES and SET, a
//     number that is no date, compared with one, if both a parameter and a constant have it. A BLOB that is valid
//     UTF-8: cast to JSON, compared with it or in a JSON function; in LIKE, UPPER and their like after a choice with no
//     other text, such as IFNULL(?, NULL). If it goes beyond ASCII: in a regular expression or as a padding; measured
//     or cut after LOWER, IFNULL, a subquery and their like; cut inside a character by a count from a row, or before
//     UPPER and its like. Send text, or write CAST(? AS CHAR) or CAST(? AS BINARY).
//   - Others: CAST of all but ASCII to a character set other than UTF-8, and such a result of CONVERT or CHAR … USING
//     unless it is converted back, sorted as latin1, or read as bytes; a binary string as a JSON value; a quote or
//     backslash in a quoted variable's name; two ** in a path; \b beyond ASCII in a regular expression; $ in
//     REGEXP_SUBSTR, REGEXP_INSTR or REGEXP_REPLACE on text that ends in a line break.
package sqlexpr
