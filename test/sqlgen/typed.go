package sqlgen

import (
	"fmt"
	"regexp"
	"strings"
)

// FirstTypedSeed starts the cases that nest functions over columns of every type, for the types of their results.
const FirstTypedSeed = 3_000_000

// typedColumns have values at the ends of their ranges.
var typedColumns = []struct{ name, definition, value string }{
	{"flag", "BOOLEAN", "1"}, {"tiny", "TINYINT", "-128"}, {"octet", "TINYINT UNSIGNED", "255"}, {"small", "SMALLINT", "-32768"},
	{"medium", "MEDIUMINT UNSIGNED", "16777215"}, {"n", "INT", "-2147483648"}, {"count", "INT UNSIGNED", "4294967295"},
	{"big", "BIGINT", "-9007199254740993"}, {"serial_no", "BIGINT UNSIGNED", "18446744073709551615"},
	{"charge", "DECIMAL(12,2)", "-9999999999.99"}, {"rate", "DECIMAL(40,20)", "1.5"}, {"whole", "DECIMAL(5,0)", "99999"},
	{"part", "DECIMAL(3,3)", "0.999"}, {"single", "FLOAT", "1.5"}, {"ratio", "DOUBLE", "2.25"},
	{"code", "CHAR(4)", "'12'"}, {"name", "VARCHAR(20)", "'3.5'"}, {"note", "TEXT", "'7'"}, {"raw", "VARBINARY(9)", "'45'"},
	{"vat", "ENUM('0','12','255')", "'255'"}, {"day", "DATE", "'2027-01-02'"}, {"at", "DATETIME", "'2027-01-02 03:04:05'"},
	{"moment", "DATETIME(3)", "'2027-01-02 03:04:05.678'"}, {"stamp", "TIMESTAMP NULL", "'2027-01-02 03:04:05'"},
	{"span", "TIME(2)", "'10:00:01.25'"}, {"doc", "JSON", "'5'"},
}

func everyType() []string {
	return []string{
		"CREATE TABLE every (id INT PRIMARY KEY, " + list(len(typedColumns), func(i int) string { return typedColumns[i].name + " " + typedColumns[i].definition }) + ")",
		"INSERT INTO every VALUES (1, " + list(len(typedColumns), func(i int) string { return typedColumns[i].value }) + ")",
	}
}

// typedForms has the expressions of each family. In one, # stands for an exact number, ~ for any number, $ for a string,
// @ for a date, & for any of those, and ^ for a small count. The leaves come first.
var typedForms = map[string][2]string{
	"#": {
		"flag; tiny; octet; small; medium; n; count; big; serial_no; charge; charge; rate; whole; part; 1; 7; 200; (-3); 1234567890; 1.25; 0.005; -12.50; TRUE",
		"(# + #); (# - #); (# * #); (# / #); (# % #); (~ DIV #); (- #); ABS(#); ROUND(#); ROUND(#, ^); ROUND(#, -1); TRUNCATE(#, ^); FLOOR(#); CEIL(#); " +
			"COALESCE(#, #); COALESCE(#, NULL); IFNULL(#, #); NULLIF(#, #); IF(id, #, #); CASE id WHEN 1 THEN # WHEN 2 THEN # END; GREATEST(#, #); LEAST(#, #, #); " +
			"(# > #); (& IS NULL); SIGN(~); CAST(~ AS SIGNED); CAST(~ AS UNSIGNED); CAST(~ AS DECIMAL(9,3)); LENGTH(&); CHAR_LENGTH($); LOCATE($, $); " +
			"ASCII($); CRC32($); MONTH(@); (0 + QUARTER(@)); HOUR(@); DATEDIFF(@, @); TO_DAYS(@); UNIX_TIMESTAMP(@); EXTRACT(YEAR_MONTH FROM @); (@ + 0); " +
			"TIMESTAMPDIFF(DAY, @, @); (SELECT # FROM every); (SELECT SUM(#) + SUM(id) FROM every)",
	},
	"~": {"single; ratio; charge; n", "#; #; (~ + ~); (~ * ~); (~ / #); ($ + 1); ROUND(~, ^); ABS(~); COALESCE(~, ~); IF(id, ~, ~); SQRT(~); CAST(~ AS DOUBLE)"},
	"$": {
		"code; name; name; note; vat; 'abc'; ''; 'é'",
		"CONCAT($, &); CONCAT_WS('-', &, &); UPPER($); TRIM($); LEFT(&, ^); RIGHT($, id); SUBSTRING($, ^); SUBSTRING($, -2, ^); REPEAT($, ^); " +
			"LPAD(&, 12, '0'); REPLACE($, 'a', 'bcd'); INSERT($, 1, 2, $); REVERSE($); HEX(&); MD5(&); QUOTE($); FORMAT(#, 2); ELT(id, $, &); " +
			"COALESCE($, &); IF(id, &, $); NULLIF($, $); GREATEST($, $); CAST(& AS CHAR); CAST($ AS CHAR(3)); DATE_FORMAT(@, '%Y-%m'); " +
			"DAYNAME(@); SUBSTRING_INDEX($, '.', 1); doc->>'$'; (SELECT $ FROM every)",
	},
	"@": {
		"day; at; moment; stamp; DATE '2027-03-01'",
		"DATE(@); LAST_DAY(@); (@ + INTERVAL 1 DAY); (@ - INTERVAL 90 MINUTE); COALESCE(@, @); IF(id, @, @); GREATEST(@, @); CAST(@ AS DATETIME(2)); " +
			"CONVERT_TZ(@, '+00:00', '+01:00'); (SELECT @ FROM every)",
	},
	"&": {"charge; name; day; span; n", "#; #; $; @"},
	"^": {"1; 2; 3; 5", "1; 2; 4"},
}

var typedHole = regexp.MustCompile(`[#~@&^]|\$'?`)

// nested fills the holes of a form with expressions of up to so many levels.
func (g *Generator) nested(form string, levels int) string {
	return typedHole.ReplaceAllStringFunc(form, func(hole string) string {
		forms, isHole := typedForms[hole] // '$' is a path
		switch {
		case !isHole:
			return hole
		case levels == 0 || g.chance(30):
			return pick(g, strings.Split(forms[0], "; "))
		default:
			return g.nested(pick(g, strings.Split(forms[1], "; ")), levels-1)
		}
	})
}

func (g *Generator) typedQuery() string {
	family := g.pick("#", "#", "#", "~", "$", "$", "@", "&")
	form := g.pick(
		"SELECT ? AS v0 FROM every", "SELECT ? AS v0, CONCAT(#, raw) AS v1 FROM every", "SELECT DISTINCT ? AS v0 FROM every",
		"SELECT ? AS v0 FROM every UNION ALL SELECT ? FROM every", "SELECT ? AS v0 FROM every UNION SELECT NULL UNION SELECT ? FROM every",
		"SELECT MAX(?) AS v0, COUNT(*) AS v1, MIN(YEAR(@)) AS v2 FROM every", "SELECT SUM(#) AS v0, AVG(#) AS v1, ROUND(SUM(~), 2) AS v2 FROM every GROUP BY id",
		"SELECT LAG(?, 1, ?) OVER (ORDER BY id) AS v0 FROM every", "SELECT FIRST_VALUE(?) OVER () AS v0, SUM(#) OVER () AS v1, RANK() OVER () AS v2 FROM every",
		"SELECT COALESCE(x, x) AS v0, CONCAT(x) AS v1 FROM (SELECT ? AS x FROM every"+g.pick("", " LIMIT 9")+") d",
		fmt.Sprintf("SELECT x + 1 AS v0, SUM(x) AS v1 FROM (SELECT # AS x FROM every%s) d GROUP BY x", g.pick("", " LIMIT 9", " UNION SELECT # FROM every")),
	)
	return g.nested(strings.ReplaceAll(form, "?", family), 2)
}
