package migrate_test

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStatementThatFailsChangesNothing(t *testing.T) {
	w := newWorld(t)
	c := w.connect(1)
	c.createParcels()
	c.exec("INSERT INTO parcels VALUES (3, 'P1', 3, NULL)", "CREATE TABLE other (id INT)")
	before := c.text("SHOW CREATE TABLE parcels")
	for statement, code := range map[string]uint16{
		"ALTER TABLE parcels DROP note, ADD hub INT DEFAULT 1, DROP INDEX by_kg, ADD UNIQUE (code)": 1062,
		"ALTER TABLE parcels ADD hub INT NOT NULL DEFAULT 1 UNIQUE":                                 1062,
		"ALTER TABLE parcels ADD hub INT, DROP missing":                                             1091,
		"ALTER TABLE parcels DROP note, ADD INDEX (note)":                                           1072,
		"ALTER TABLE parcels DROP note, ADD INDEX by_kg (code)":                                     1061,
		"ALTER TABLE parcels DROP note, ALTER kg SET DEFAULT 99999":                                 1067,
		"RENAME TABLE parcels TO boxes, other TO boxes":                                             1050,
		"DROP TABLE parcels, missing":                                                               1051,
	} {
		c.refuse(statement, code, "")
		c.want("SHOW CREATE TABLE parcels", before)
	}
	c.want("SELECT * FROM parcels ORDER BY id", "1,P1,1,old;2,P2,2,NULL;3,P1,3,NULL")
	c.checkTable("parcels")
}

func TestWhatIsNotSupportedIsRefusedByName(t *testing.T) {
	w := newWorld(t)
	c := w.connect(1)
	c.createParcels()
	before := c.text("SHOW CREATE TABLE parcels")
	for statement, name := range map[string]string{
		"CREATE TABLE t (a INT, FOREIGN KEY (a) REFERENCES parcels (id))":        "FOREIGN KEY",
		"CREATE TABLE t (a INT REFERENCES parcels (id))":                         "FOREIGN KEY",
		"CREATE TABLE t (a TEXT, FULLTEXT KEY (a))":                              "FULLTEXT",
		"CREATE TABLE t (a VARCHAR(9), UNIQUE KEY (a(3)))":                       "prefix",
		"CREATE TABLE t (a VARCHAR(9) COLLATE utf8mb4_0900_as_cs)":               "utf8mb4_0900_as_cs",
		"CREATE TABLE t (a VARCHAR(9)) CHARSET latin1":                           "latin1",
		"CREATE TABLE t (a DECIMAL(5,2) UNSIGNED)":                               "UNSIGNED",
		"CREATE TABLE t (a DOUBLE(5,0))":                                         "DOUBLE(M,0)",
		"CREATE TABLE t (a SET('x'))":                                            "set",
		"CREATE TABLE t (a DATETIME CHECK (a < NOW()))":                          "NOW()",
		"CREATE TABLE t (a INT, CHECK (a > 0) NOT ENFORCED)":                     "NOT ENFORCED",
		"CREATE TABLE t (a INT, b INT DEFAULT (a + 1))":                          "DEFAULT",
		"CREATE TABLE t (a INT) PARTITION BY HASH (a) PARTITIONS 2":              "PARTITION",
		"CREATE TRIGGER t BEFORE INSERT ON parcels FOR EACH ROW SET NEW.kg = 1":  "TRIGGER",
		"ALTER TABLE parcels ADD CONSTRAINT f FOREIGN KEY (kg) REFERENCES t (a)": "FOREIGN KEY",
		"ALTER TABLE parcels ALTER INDEX by_kg INVISIBLE":                        "INVISIBLE",
	} {
		t.Run(statement, func(t *testing.T) { requireError(t, c.try(statement), 1235, name) })
	}
	c.want("SHOW TABLES", "parcels")
	c.want("SHOW CREATE TABLE parcels", before)
}

func TestOldRowsKeepTheValueThatAColumnWasAddedWith(t *testing.T) {
	w := newWorld(t)
	c := w.connect(1)
	c.createParcels()
	c.exec(`ALTER TABLE parcels DROP note, ADD note VARCHAR(9) DEFAULT 'it''s \\', ADD n INT NOT NULL, ADD e ENUM('a','b') NOT NULL,
		ADD d DECIMAL(30,2) DEFAULT -1.5 FIRST, ADD at DATETIME(6) NOT NULL DEFAULT NOW(6), ALGORITHM = INSTANT`)
	added := c.text("SELECT DISTINCT at FROM parcels")
	c.exec("ALTER TABLE parcels ALTER note SET DEFAULT 'new', MODIFY e ENUM('a','b','c') NOT NULL DEFAULT 'c'",
		"INSERT INTO parcels (id, code, kg, n) VALUES (3, 'P3', 3, 3)",
		"UPDATE parcels SET kg = 5 WHERE id = 2",
		"CREATE INDEX by_note ON parcels (note, d)")
	other := w.connect(2)
	other.want("SELECT d, id, note, n, e FROM parcels ORDER BY id", `-1.50,1,it's \,0,a;-1.50,2,it's \,0,a;-1.50,3,new,3,c`)
	other.want("SELECT DISTINCT at FROM parcels WHERE id < 3", added)
	other.checkTable("parcels")
}

func TestDroppingAColumnKeepsTheRestOfItsUniqueKey(t *testing.T) {
	c := newWorld(t).connect(1)
	c.exec("CREATE TABLE t (a INT, b INT, UNIQUE KEY both_columns (a, b))", "INSERT INTO t VALUES (1, 1), (1, 2)")
	c.refuse("ALTER TABLE t DROP b", 1062, "both_columns")
	c.exec("ALTER TABLE t DROP a")
	c.refuse("INSERT INTO t VALUES (2)", 1062, "both_columns")
	c.checkTable("t")
}

func TestChecksHoldForWritesAndImports(t *testing.T) {
	w := newWorld(t)
	c := w.connect(1)
	c.exec("CREATE TABLE t (`order` INT, b VARCHAR(5), CONSTRAINT small CHECK ((`order` + 1) * 2 < 10 AND b <> 'x''y'))",
		"ALTER TABLE t ADD first_column INT FIRST",
		"INSERT INTO t VALUES (9, 3, 'z'), (9, NULL, 'z')")
	c.refuse("INSERT INTO t VALUES (0, 4, 'z')", 3819, "small")
	c.refuse("UPDATE t SET b = 'x''y'", 3819, "small")
	load := "IMPORT INTO t FROM '" + w.WriteFile(w.database+"/t.csv", []byte("order,b\n1,a\n4,a\n")) + "'"
	require.ErrorContains(t, c.try(load), "small")
	c.refuse("ALTER TABLE t DROP b", 3959, "small")
	c.exec("ALTER TABLE t DROP CONSTRAINT small", load)
	c.want("SELECT COUNT(*) FROM t", "4")
}

func TestShowCreateTableMakesTheSameTable(t *testing.T) {
	c := newWorld(t).connect(1)
	c.exec(`CREATE TABLE t (
		id BIGINT UNSIGNED AUTO_INCREMENT, hub CHAR(3) COLLATE utf8mb4_bin NOT NULL DEFAULT 'OSL' COMMENT 'where', name VARCHAR(20) UNIQUE,
		paid BOOL DEFAULT FALSE, price DECIMAL(8,2) CHECK (price >= 0), raw VARBINARY(4), body MEDIUMTEXT, doc JSON, state ENUM('a','b') DEFAULT 'b',
		seen TIMESTAMP(3) DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3), PRIMARY KEY (id, hub), KEY (seen, paid)
	) ENGINE = InnoDB COLLATE = utf8mb4_0900_ai_ci COMMENT = 'all sorts'`, "CREATE TABLE twin LIKE t")
	shown := strings.TrimPrefix(c.text("SHOW CREATE TABLE t"), "t,")
	for _, part := range []string{"PRIMARY KEY (`id`,`hub`)", "UNIQUE KEY `name`", "KEY `seen`", "t_chk_1", "tinyint(1)", "ON UPDATE", "all sorts", "0900_ai_ci"} {
		require.Contains(t, shown, part)
	}
	c.exec("DROP TABLE t", shown)
	c.want("SHOW CREATE TABLE t", "t,"+shown)
	c.exec("DROP TABLE t", "ALTER TABLE twin RENAME TO t")
	c.want("SHOW CREATE TABLE t", "t,"+shown)
}

func TestTablesSwapNamesInOneStep(t *testing.T) {
	w := newWorld(t)
	c, elsewhere := w.connect(1), w.NewDatabase()
	c.exec("CREATE TABLE a (n INT)", "CREATE TABLE b (n INT)", "INSERT INTO a VALUES (1)", "INSERT INTO b VALUES (2)",
		"RENAME TABLE a TO spare, b TO a, spare TO "+elsewhere+".b")
	w.connect(2).want("SELECT * FROM a, "+elsewhere+".b", "2,1")
	c.want("SHOW TABLES", "a")
}

func TestAutoIncrementStartsWhereItIsTold(t *testing.T) {
	c := newWorld(t).connect(1)
	const insert = "INSERT INTO t VALUES (NULL)"
	c.exec("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 100", insert,
		"ALTER TABLE t AUTO_INCREMENT = 5", insert, "ALTER TABLE t AUTO_INCREMENT = 5000", insert)
	c.want("SELECT id FROM t ORDER BY id", "100;101;5000")
	c.exec("TRUNCATE t", insert)
	c.want("SELECT id FROM t", "1")
}

func TestASchemaChangeCommitsTheOpenTransactionFirst(t *testing.T) {
	w := newWorld(t)
	c := w.connect(1)
	c.createParcels()
	c.exec("BEGIN", "INSERT INTO parcels VALUES (3, 'P1', 3, NULL)")
	c.refuse("CREATE UNIQUE INDEX by_code ON parcels (code)", 1062, "P1")
	c.exec("ROLLBACK")
	w.connect(2).want("SELECT COUNT(*) FROM parcels", "3")
}

func TestIfExistsAndDatabases(t *testing.T) {
	w := newWorld(t)
	c, name := w.connect(1), w.database+"_x"
	c.exec("CREATE DATABASE "+name+" COLLATE utf8mb4_general_ci", "CREATE DATABASE IF NOT EXISTS "+name, "USE "+name,
		"CREATE TABLE t (a VARCHAR(5) PRIMARY KEY)", "CREATE TABLE IF NOT EXISTS t (b INT)", "DROP TABLE IF EXISTS missing",
		"DROP INDEX IF EXISTS missing ON t", "CREATE INDEX i ON t (a)", "CREATE INDEX IF NOT EXISTS i ON t (a)", "INSERT INTO t VALUES ('a')")
	c.refuse("INSERT INTO t VALUES ('A ')", 1062, "PRIMARY")
	c.refuse("CREATE DATABASE "+name, 1007, name)
	c.refuse("CREATE TABLE t (b INT)", 1050, "t")
	c.exec("DROP DATABASE "+name, "DROP DATABASE IF EXISTS "+name)
	for _, statement := range []string{"CREATE TABLE t (b INT)", "SELECT * FROM t", "DELETE FROM t", "SHOW TABLES"} {
		c.refuse(statement, 1046, "No database selected: write the name as database.table")
	}
	c.refuse("DROP DATABASE "+name, 1008, name)
}

func TestPreparedAndBatchedStatements(t *testing.T) {
	w := newWorld(t)
	db, err := sql.Open("mysql", w.DSN(1, w.database)+"?multiStatements=true")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	c := w.session(db)
	c.createParcels()
	c.exec("/* nightly */ " + w.night(1000) + " WITH label = 'a;b'; CHECK TABLE parcels;" +
		"CREATE INDEX spare ON parcels (note) COMMENT 'lock none;'; DROP INDEX spare ON parcels LOCK = NONE; -- online\n" +
		"CREATE UNIQUE INDEX by_code ON parcels (code) ALGORITHM=INPLACE LOCK=NONE; SHOW IMPORT JOBS;")
	require.NotContains(t, c.text("SHOW CREATE TABLE parcels"), "spare")
	c.refuse("INSERT INTO parcels VALUES (9, 'P1499', 1, NULL)", 1062, "by_code")

	prepared, err := db.PrepareContext(t.Context(), "ALTER TABLE parcels ADD hub INT DEFAULT 2")
	require.NoError(t, err)
	defer func() { require.NoError(t, prepared.Close()) }()
	c.refuse("SELECT hub FROM parcels", 1054, "hub")
	_, err = prepared.ExecContext(t.Context())
	require.NoError(t, err)
	c.want("SELECT SUM(hub) FROM parcels", "1004")
}
