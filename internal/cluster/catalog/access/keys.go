// Package access has the cluster's accounts, named locks and settings, and the permits by which a statement may act.
// It knows no job, and does no I/O of its own.
package access

// Every member watches these.
const (
	SettingsKey = "w/settings"
	UsersKey    = "w/users"
)

func namedLockKey(name string) string { return "lock/" + name }

func lockQueueKey(name string) string { return "lock-queue/" + name }
