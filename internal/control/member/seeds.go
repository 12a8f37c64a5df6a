package member

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

// GetStoreAddresses returns the stores at which a search for any controller can start. It returns
// nil while the node has no cluster, because the stores of any cluster would answer it then.
func (l *Link) GetStoreAddresses() []string {
	if l.getIdentity().ClusterId == 0 {
		return nil
	}
	return l.getSeeds()
}

// GetTopology returns the cells, and the stores and witnesses of the own cell, that the link of a cache has
// last been told of. Neither slice is modified afterwards.
func (l *Link) GetTopology() (cells []*wire.Cell, members []*wire.Node) {
	return l.cells.Cells(), l.members
}
