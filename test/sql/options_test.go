package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOptionsThatPromiseProtectionAreRefused(t *testing.T) {
	c := connect(t, "CREATE TABLE t (encryption CHAR(1) CHECK (encryption = 'Y'), password TEXT) /*!80016 ENCRYPTION='N' */")
	c.refuses(1235, "CREATE TABLE u (a INT) ENCRYPTION='Y'", "CREATE TABLE u (a INT) /*!80016 ENCRYPTION 'y' */",
		"CREATE TABLE u (a INT) ENCRYPTED=YES", "CREATE TABLE u (a INT) ENCRYPTION_KEY_ID=2", "CREATE TABLE u (a INT) PASSWORD='x'",
		"ALTER TABLE t ENCRYPTION='Y'", "CREATE DATABASE $x DEFAULT ENCRYPTION='Y'", "SET default_table_encryption = ON")
	c.runs("ALTER TABLE t ALTER encryption SET DEFAULT 'Y'", "CREATE DATABASE $x DEFAULT ENCRYPTION='N'", "DROP DATABASE $x")
}

func TestBareCharsetKeepsTheInheritedCollation(t *testing.T) {
	c := connect(t)
	c.runs("SET collation_server = utf8mb4_0900_ai_ci", "CREATE DATABASE $ci CHARACTER SET utf8mb4",
		"CREATE TABLE $ci.t (k VARCHAR(9) CHARACTER SET utf8mb4 UNIQUE) DEFAULT CHARSET=utf8mb4", "INSERT INTO $ci.t VALUES ('AB')")
	c.refuses(1062, "INSERT INTO $ci.t VALUES ('ab')")
	c.runs("DROP DATABASE $ci")
}

func TestServerNamesTheCollationThatItGives(t *testing.T) {
	c := connect(t, "CREATE TABLE t (k TEXT) CHARSET=utf8mb4")
	given := c.query("SELECT collation_name FROM information_schema.columns WHERE table_schema = DATABASE()")
	c.gives(given, "SELECT @@default_collation_for_utf8mb4")
	c.gives(given, "SELECT default_collate_name FROM information_schema.character_sets WHERE character_set_name = 'utf8mb4'")
	c.gives(given, "SELECT collation_name FROM information_schema.collations WHERE character_set_name = 'utf8mb4' AND is_default = 'Yes'")
	require.Contains(t, c.query("SHOW CHARACTER SET LIKE 'utf8mb4'"), given)
}
