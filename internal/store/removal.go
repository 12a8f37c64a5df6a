package store

// destroyWhenIdle destroys r once it has applied all that it knows to be committed, and no merge needs its keys.
func (s *Store) destroyWhenIdle(r *localReplica, tombstone uint32) {
	canDestroy := func() bool { return r.IsIdle() && !s.replicas.isReplaying() && s.replicas.findAbsorber(r) == nil }
	// After a timeout, the notice or request that led here is repeated.
	s.replicas.changed.Wait(s.loop.Now()+busyReplicaTimeout, func() bool { return r.IsStopped() || canDestroy() }, func(bool) {
		if canDestroy() {
			r.execute(r.Destroy(tombstone))
		}
	})
}

// destroyReplica deletes the data of a stopped replica.
func (s *Store) destroyReplica(r *localReplica, tombstone uint32) {
	d := r.GetDescriptor()
	s.workers.MustRun("destroy a replica", func() error {
		batch := s.machine.NewBatch()
		batch.DestroyRange(d, tombstone, true)
		return batch.Commit()
	}, func() {
		s.forgetReplica(r, tombstone)
	})
}
