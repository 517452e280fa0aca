package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Oslo's clocks show 02:00 to 03:00 twice on this day. MySQL's answers then depend on its plan, so the judge is
// the same query in UTC: what only compares TIMESTAMPs with each other cannot depend on the session's zone.
func TestRepeatedHourHasOneOrder(t *testing.T) {
	for name, key := range map[string]string{"scanned": "", "indexed": ", KEY (at), KEY (other)"} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, "CREATE TABLE p (id INT PRIMARY KEY, at TIMESTAMP NULL, other TIMESTAMP(3) NULL"+key+")",
				strings.ReplaceAll(`INSERT INTO p VALUES (1, '@00:45', '@01:45'), (2, '@01:15', '@00:15'), (3, '@00:15', '@00:15'),
					(4, '@01:30', '@00:45'), (5, NULL, '@01:15'), (6, '@01:15', '@02:00')`, "@", "2026-10-25 "))
			for _, query := range []string{
				"SELECT id FROM p ORDER BY at, id",
				"SELECT id FROM p WHERE at = (SELECT MAX(at) FROM p)",
				"SELECT id FROM p WHERE at = (SELECT MIN(at) FROM p WHERE id <> 3)",
				"SELECT id, at = other, at < other, at <=> other, at >= other, (id, at) < (id, other) FROM p ORDER BY id",
				"SELECT id, at IN (other, other), CASE at WHEN other THEN 1 END, NULLIF(at, other) IS NULL FROM p ORDER BY id",
				"SELECT id FROM p WHERE at > other ORDER BY id",
				"SELECT a.id, b.id FROM p a JOIN p b USING (at) ORDER BY 1, 2",
				"SELECT a.id, b.id FROM p a LEFT JOIN p b ON a.other = b.at ORDER BY 1, 2",
				"SELECT a.id, b.id FROM p a JOIN p b ON b.at BETWEEN a.other AND a.at ORDER BY 1, 2",
				"SELECT id FROM p WHERE at IN (SELECT at FROM p WHERE id = 2) ORDER BY id",
				"SELECT id FROM p WHERE at NOT IN (SELECT other FROM p WHERE id = 2) ORDER BY id",
				"SELECT id, (SELECT COUNT(*) FROM p q WHERE q.at <= p.at) FROM p ORDER BY id",
				"SELECT COUNT(DISTINCT at), UNIX_TIMESTAMP(MIN(at)), UNIX_TIMESTAMP(MAX(at)), GROUP_CONCAT(id ORDER BY at, id) FROM p",
				"SELECT UNIX_TIMESTAMP(at), COUNT(*) FROM p GROUP BY at ORDER BY at",
				"SELECT UNIX_TIMESTAMP(at) FROM (SELECT DISTINCT at FROM p) d ORDER BY at",
				"SELECT id FROM (SELECT * FROM p LIMIT 10) d ORDER BY at, id",
				"SELECT UNIX_TIMESTAMP(at) FROM (SELECT at FROM p WHERE id < 3 UNION SELECT at FROM p WHERE id > 2) d ORDER BY at",
				"SELECT FLOOR(UNIX_TIMESTAMP(at)) FROM (SELECT at FROM p UNION SELECT other FROM p) d ORDER BY at",
				"SELECT UNIX_TIMESTAMP(at) FROM (SELECT at FROM p EXCEPT SELECT at FROM p WHERE id = 3) d ORDER BY at",
				"SELECT id, RANK() OVER (ORDER BY MAX(at)) FROM p GROUP BY id ORDER BY id",
				"SELECT id, ROW_NUMBER() OVER (ORDER BY id), SUM(id) OVER (ORDER BY at), COUNT(*) OVER (PARTITION BY at) FROM p ORDER BY id",
				"SELECT id, UNIX_TIMESTAMP(LAG(at) OVER (ORDER BY id)), UNIX_TIMESTAMP(MAX(at) OVER (ORDER BY id)) FROM p ORDER BY id",
				"SELECT UNIX_TIMESTAMP((SELECT at FROM p q WHERE q.id = p.id)) FROM p ORDER BY id",
			} {
				c.do("SET time_zone = '+00:00'")
				want := c.query(query)
				c.do("SET time_zone = 'Europe/Oslo'")
				assert.Equal(t, want, c.query(query), query)
			}
			c.gives("2 3 6", "SELECT id FROM p WHERE at = '2026-10-25 02:15:00' ORDER BY id")
		})
	}
}
