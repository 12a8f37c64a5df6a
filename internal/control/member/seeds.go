package member

// GetStoreAddresses returns the stores at which a search for any controller can start. It returns
// nil while the node has no cluster, because the stores of any cluster would answer it then.
func (l *Link) GetStoreAddresses() []string {
	if l.getIdentity().ClusterId == 0 {
		return nil
	}
	return l.getSeeds()
}
