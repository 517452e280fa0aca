package account

import (
	"cmp"
	"crypto/sha1" //nolint:gosec // mysql_native_password is defined by it
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

// Credential is what a password is checked against. It is one of:
//
//	empty              no password
//	*NATIVE            mysql_native_password's hash
//	*NATIVE*SHA2       that, and the digest that caching_sha2_password's short exchange checks
//	$A$…               caching_sha2_password's salted hash, which only the password itself can be checked against
//	$B$…               a salted hash, and one of the forms with a star in encrypted form
//
// The forms with a star have no salt, so they are never stored: see Keyring.
type Credential string

func newCredential(password string) Credential {
	if password == "" {
		return ""
	}
	once := sha256.Sum256([]byte(password))
	return Credential(fmt.Sprintf("*%X*%X", nativeHash(password), sha256.Sum256(once[:])))
}

func nativeHash(password string) [sha1.Size]byte {
	once := sha1.Sum([]byte(password)) //nolint:gosec // as above
	return sha1.Sum(once[:])           //nolint:gosec // as above
}

// digest returns the nth of the hashes that start with a star, or nil.
func (c Credential) digest(n int) []byte {
	parts := strings.Split(string(c), "*")
	if parts[0] != "" || n >= len(parts) {
		return nil
	}
	digest, _ := hex.DecodeString(parts[n]) // what is no hash matches no password
	return digest
}

// CanChallenge reports whether Answers can judge the method's challenge.
func (c Credential) CanChallenge(method mysql.AuthMethodDescription) bool {
	return c == "" || method == mysql.MysqlNativePassword && c.digest(1) != nil || c.digest(2) != nil
}

// Answers reports whether a client's answer to a challenge proves the password.
func (c Credential) Answers(method mysql.AuthMethodDescription, salt, answer []byte) bool {
	switch {
	case c == "":
		return len(answer) == 0 || string(answer) == "\x00"
	case method == mysql.MysqlNativePassword:
		return len(answer) == sha1.Size && mysql.VerifyHashedMysqlNativePassword(answer, salt, c.digest(1))
	default:
		return len(answer) == sha256.Size && mysql.VerifyHashedCachingSha2Password(answer, salt, c.digest(2))
	}
}

// IsSealed reports whether the credential's digests are still encrypted.
func (c Credential) IsSealed() bool { return strings.HasPrefix(string(c), sealedPrefix) }

// Matches reports whether password is the account's.
func (c Credential) Matches(password string) bool {
	hash := nativeHash(password)
	if stored, ok := parseSealed(string(c)); ok {
		return stored.matches(hash[:])
	}
	if stored := c.digest(1); stored != nil {
		return subtle.ConstantTimeCompare(hash[:], stored) == 1
	}
	_, rounds, salt, _, err := mysql.DeserializeCachingSha2PasswordAuthString([]byte(c))
	if err != nil {
		return false
	}
	salted, err := mysql.SerializeCachingSha2PasswordAuthString(password, salt, rounds)
	return err == nil && subtle.ConstantTimeCompare(salted, []byte(c)) == 1
}

// setPassword gives an account the credential that a statement asks for. The default is not
// the engine's, mysql_native_password, which MySQL 9's client lacks.
func setPassword(user *mysql_db.User, given *ast.Authentication) (err error) {
	given = cmp.Or(given, new(ast.Authentication))
	user.Plugin, user.Identity, user.PasswordLastChanged = given.Plugin, given.Identity, time.Now().UTC()
	switch method := mysql.AuthMethodDescription(given.Plugin); {
	case given.RandomPassword:
		return fault.NotSupported("RANDOM PASSWORD")
	case method == "":
		user.Plugin, user.AuthString = string(mysql.CachingSha2Password), string(newCredential(given.Password))
	case method != mysql.MysqlNativePassword && method != mysql.CachingSha2Password:
		return refusal(erPluginNotLoaded, "Plugin '%s' is not loaded", method)
	case given.Password == "":
		user.AuthString = given.Identity
	case method == mysql.MysqlNativePassword:
		user.AuthString = fmt.Sprintf("*%X", nativeHash(given.Password))
	default:
		user.AuthString, err = plan.NewCachingSha2PasswordAuthentication(given.Password).AuthString()
	}
	return err
}
