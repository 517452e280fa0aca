package account

// Merge adds a backup's accounts to a record, with their grants and roles. An account that the record
// has already stays as it is, so whoever restores a cluster can still log in afterwards.
func Merge(current, restored []byte) ([]byte, error) {
	s, err := Load(current)
	if err != nil {
		return nil, err
	}
	backup, err := Load(restored)
	if err != nil {
		return nil, err
	}
	for name, user := range backup.users {
		if s.users[name] == nil {
			s.users[name], s.roles[name] = user, backup.roles[name]
		}
	}
	return s.encode()
}
