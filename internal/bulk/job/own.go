package job

import "bulkhead/internal/cluster/catalog"

// Own has record put a job of this node's in the catalog, and leaves it to the caller until Disown. Record may return none.
func (s *Service) Own(record func() (id uint64)) {
	s.submitting.RLock()
	defer s.submitting.RUnlock()
	if id := record(); id != 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.driving[id] = true
	}
}

// Disown has the runner take over whatever is left to do for some jobs.
func (s *Service) Disown(ids ...uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		delete(s.driving, id)
	}
}

// Unrecorded returns a coordinator for a job that the catalog does not have. It can only list and read files.
func (s *Service) Unrecorded(job catalog.Job) *Coordinator { return s.newCoordinator(&job) }
