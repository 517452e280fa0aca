package sql_test

import "testing"

func TestADumpsModeTakesBackWhatIgnoreStored(t *testing.T) {
	const columns = "(id INT PRIMARY KEY, e ENUM('new') NOT NULL, d DATE NOT NULL, m DATETIME(3) NOT NULL, s TIMESTAMP NOT NULL)"
	const dumped = "INSERT INTO restored VALUES (1,'','0000-00-00','0000-00-00 00:00:00.000','0000-00-00 00:00:00')"
	c := connect(t, "CREATE TABLE t "+columns, "CREATE TABLE restored "+columns, "INSERT IGNORE INTO t (id, e) VALUES (1, 'lost')")
	c.fails(1265, dumped)
	c.do("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'", dumped)
	c.gives(c.query("SELECT *, e + 0 FROM t"), "SELECT *, e + 0 FROM restored")
	c.checks("restored")

	c.fails(1265, "UPDATE restored SET e = 'lost'")
	c.fails(1292, "UPDATE restored SET d = '2027-02-30'")
	c.do("SET sql_mode = 'NO_ZERO_DATE'")
	c.fails(1292, "UPDATE restored SET d = '0000-00-00'")
}
