package account

import "maps"

// Merge adds a backup's accounts to a record, with their grants and roles. An account that the record
// has already stays as it is, so whoever restores a cluster can still log in afterwards.
//
// If a role's name now belongs to another account, nobody has granted that one. Its members get the privileges that
// the role had in the backup as their own.
func Merge(current, restored []byte) ([]byte, error) {
	s, err := Load(current)
	if err != nil {
		return nil, err
	}
	backup, err := Load(restored)
	if err != nil {
		return nil, err
	}
	existing := maps.Clone(s.users)
	for name, user := range backup.users {
		if existing[name] != nil {
			continue
		}
		s.users[name] = user
		for role, admin := range backup.roles[name] {
			if namesake := existing[role]; namesake == nil || ID(namesake) != "" && ID(namesake) == ID(backup.users[role]) {
				s.addRole(role, name, admin)
				continue
			}
			for _, holder := range backup.withRoles(role) {
				user.PrivilegeSet.UnionWith(backup.users[holder].PrivilegeSet)
			}
		}
	}
	return s.encode()
}
