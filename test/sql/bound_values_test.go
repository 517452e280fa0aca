package sql_test

import (
	"testing"

	"github.com/go-sql-driver/mysql"
)

// The answers in this file are those of MySQL 8.4.

func TestAVariableForgetsTheTypeOfItsLastValue(t *testing.T) {
	c := connect(t)
	for _, last := range []string{"5", "1.5", "1e0", "'text'", "NULL"} {
		for value, want := range map[string]string{"x'3132'": "12", "'07'": "07", "2.50": "2.50", "DATE '2027-01-05'": "2027-01-05"} {
			c.do("SET @v = "+last, "SET @v = "+value)
			c.gives(want, "SELECT @v")
		}
	}
}

func TestParametersMeanTheSameInACreateSelectAndASet(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, n INT, k BIGINT)", "INSERT INTO t VALUES (1, 30, 9007199254740992), (2, 20, 9007199254740993)")
	c = c.with(func(config *mysql.Config) { config.InterpolateParams = false })
	for _, test := range []struct {
		query string
		value any
		want  string
	}{
		{"SELECT n AS x FROM t WHERE COALESCE(k, 0) = ?", "9007199254740993", "20"},
		{"SELECT GREATEST(n, ?) AS x FROM t WHERE id = 1", "4", "30"},
		{"SELECT n AS x FROM t ORDER BY ?, id LIMIT 1", 2, "30"},
		{"SELECT n AS x FROM t ORDER BY id LIMIT ?", 1, "30"},
		{"SELECT ? 'x'", "OSL", "OSL"},
	} {
		c.exec("CREATE TABLE made AS "+test.query, test.value)
		c.gives(test.want, "SELECT x FROM made")
		c.do("DROP TABLE made")
	}
	c.exec("SET @next = ? + 1, @text = ?", "9007199254740993", "007")
	c.gives("9007199254740994", "SELECT @next")
	c.gives("007", "SELECT @text")
}

func TestAVariableMayHaveAnyName(t *testing.T) {
	c := connect(t, "SET @`a b` = 'BGO', @names = 'SELECT ?', @charset = 'a,b'")
	c.gives("a,b", "SELECT @charset")
	for _, quote := range []string{"`", "'", `"`} {
		c.do("PREPARE s FROM @" + quote + "names" + quote)
		c.gives("BGO", "EXECUTE s USING @"+quote+"a b"+quote)
	}
}
