package account

import (
	"fmt"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/stretchr/testify/require"
)

func keyringOf(t *testing.T, secrets ...string) Keyring {
	keys, err := NewKeyring([]byte("authority"), secrets...)
	require.NoError(t, err)
	return keys
}

// sealRoot seals a record, and returns it with its root account.
func sealRoot(t *testing.T, keys Keyring, data []byte) ([]byte, *mysql_db.User) {
	data, err := keys.Seal(data)
	require.NoError(t, err)
	s, err := Load(data)
	require.NoError(t, err)
	return data, s.users[Name{"root", "%"}]
}

func TestSealedPasswordSurvivesChangesOfSecrets(t *testing.T) {
	const password = "right"
	digests := newCredential(password)
	unsalted, err := First(password) // as 0.5.0 stored it
	require.NoError(t, err)

	first := keyringOf(t, "key 1", "root 1")
	data, root := sealRoot(t, first, unsalted)
	require.NotContains(t, string(data), fmt.Sprintf("%X", nativeHash(password)))
	require.Equal(t, digests, first.Open(root))
	_, other := sealRoot(t, first, unsalted)
	require.NotEqual(t, root.AuthString, other.AuthString)
	again, _ := sealRoot(t, first, data)
	require.Equal(t, data, again, "a start must not write the accounts without need")

	renewed := keyringOf(t, "key 2", "root 1")
	data, root = sealRoot(t, renewed, data)
	require.Equal(t, digests, first.Open(root), "on a node that has yet to be renewed")
	require.Equal(t, digests, keyringOf(t, "key 2", "root 2").Open(root))

	replaced := keyringOf(t, "key 3", "root 3")
	require.True(t, replaced.Open(root).IsSealed())
	require.True(t, replaced.Open(root).Matches(password))
	require.False(t, replaced.Open(root).Matches("wrong"))
	stale, err := RestoreDigests(data, other, "a former password")
	require.NoError(t, err)
	require.Equal(t, data, stale, "a login must not undo a change of password")
	data, err = RestoreDigests(data, root, password)
	require.NoError(t, err)
	_, root = sealRoot(t, replaced, data)
	require.Equal(t, digests, replaced.Open(root))
}

func TestSealedPasswordSurvivesANewAuthority(t *testing.T) {
	unsalted, err := First("right")
	require.NoError(t, err)
	data, _ := sealRoot(t, keyringOf(t, "key 1", "root 1"), unsalted)
	replaced, err := NewKeyring([]byte("another authority"), "key 2", "root 1")
	require.NoError(t, err)
	_, root := sealRoot(t, replaced, data)
	later, err := NewKeyring([]byte("another authority"), "key 3", "root 1")
	require.NoError(t, err)
	require.Equal(t, newCredential("right"), later.Open(root))
	require.True(t, replaced.isCurrent(root))
}
