// Package convert turns the text of a file's fields into a row, as INSERT does
// in MySQL's strict mode. It also reads the ways in which spreadsheets spell
// numbers and dates, where they have only one reading.
//
// # Spellings
//
//   - 1,234.50, 1.234,50, 1 234,5, 1'234.50, (12.50): the one number that it can be.
//   - 12,50: 12.50 between semicolons; elsewhere it needs decimal_separator.
//   - 1,250: needs decimal_separator, also under a dialect.
//   - 1.250: 1.25. It needs decimal_separator if the column keeps no decimals, or fewer than three and semicolons, tabs
//     or | separate the fields. So it does if files with the same delimiter have a decimal comma in that column, or in
//     any column while this one shows no decimal point.
//   - $5, 5%: refused, since the sign would be lost.
//   - 25/12/2027, 12/31/99, 3-Apr-27, April 3rd, 2027, 1:05 PM: the one date or time that it can be. A column that has
//     two orders within one file needs date_format.
//   - 05-JAN-27 01.05.06.25 PM EUROPE/OSLO, 2027-01-05-13.05.06, 13.05.06: Oracle's and Db2's times. One that the named
//     zone's clocks show twice is refused.
//   - 03/04/2027, 13/04/27: needs date_format.
//   - 17-DEC-65, 12/31/55: needs two_digit_years from 30 to 69, on which programs differ. 65-12-17 is SQL's own
//     spelling, and in 2065.
//
// A boolean of JSON or Parquet takes an ENUM's label true or 1, false or 0. Two digits in a YEAR are 1970 to 2069,
// unless two_digit_years is given. Extra decimals round half away from zero.
//
// # SET and WHERE
//
// A row that WHERE leaves out is not bad, unless the fault is in a column that WHERE depends on.
//
//   - SET column = @name loads the field as if it had the column's name, whatever else reads it. So do IF, CASE,
//     COALESCE, IFNULL and NULLIF where they choose @name for an ENUM, JSON, TIME or binary column. That is the way to
//     apply binary_format, or to take bytes that are not UTF-8.
//   - Where an expression reads @name, or a part of it, as a number, a date or a time, it reads it as a column would,
//     and a time with Z or an offset is converted. Within CONVERT_TZ a Z is dropped. Constants keep SQL's spelling, and
//     so does a number whose comma REPLACE has made a point. Text that is put together, as by CONCAT, makes a bad row
//     if it has one value by the options and another in SQL. With no option, a value with two readings, such as
//     03/04/27 or 1.250, needs one here too. Arithmetic reads it as a DOUBLE column does. In LOAD DATA, expressions
//     read it as MySQL's do.
//   - A column that an expression reads need not be in the table, and a file that lacks it fails the import. A member
//     that a JSON object lacks is NULL, but some object must have it, unless missing_member is given.
//   - A column that SET fills need not be in the file. If it is there and no expression reads it, it is dropped. With
//     no header and no column list, a file may have all columns or only those that SET does not fill. Most of its first
//     rows decide.
//
// # What an expression costs
//
//   - A constant, a function of SOURCE_FILE(), or @name alone: nothing.
//   - Arithmetic, comparisons, CAST to a number, ROUND, ABS, IF, CASE, COALESCE, NULLIF; CONCAT, UPPER, LOWER, TRIM,
//     LEFT, RIGHT, SUBSTRING, REPLACE, LPAD; DATE, YEAR and intervals of up to days on a DATE or DATETIME: little.
//   - Any function of fields that have at most about 2,000 different values: little.
//   - Any other: about a microsecond of CPU a row.
//
// A CHECK that calls a function or does arithmetic slows an import. One that only compares mostly does not.
package convert
