package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// layout is what a cluster keeps across runs. A store's or witness's ID is bound to its address,
// so a resumed node must listen where it did before.
type layout struct {
	// Cells 1 to BootstrappedCellCount have been founded, and must never be founded again.
	BootstrappedCellCount int         `json:"bootstrapped_cell_count"`
	Nodes                 []placement `json:"nodes"`
}

type placement struct {
	Name        string `json:"name"`
	Role        string `json:"role"`
	Cell        int    `json:"cell"`
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address"`
	// Host is that of Node. It precedes this node in the layout.
	Host string `json:"host,omitempty"`
}

// loadLayout returns an empty layout if path does not exist.
func loadLayout(path string) (*layout, error) {
	loaded := &layout{}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return loaded, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, loaded); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return loaded, nil
}

// grow adds nodes until each cell has the counts in options.
func (l *layout) grow(options *Options, ports *portAllocator) (err error) {
	addNodes := func(role string, cell, count int) {
		for range count {
			err = cmp.Or(err, l.addNode(role, cell, "", ports))
		}
	}
	for cell := 1; cell <= options.Cells; cell++ {
		// A resumed cell keeps its kind of caches.
		hasGuests := options.ColocatesCaches || l.countCaches(cell, true) > 0 || options.Caches == 0 && l.countCaches(cell, false) == 0
		addNodes(RoleStore, cell, options.Stores-len(l.getAddresses(RoleStore, cell)))
		addNodes(RoleWitness, cell, options.Witnesses-len(l.getAddresses(RoleWitness, cell)))
		for _, node := range l.Nodes {
			if _, hasGuest := l.findGuest(node.Name); hasGuests && !hasGuest && node.Role == RoleStore && node.Cell == cell {
				err = cmp.Or(err, l.addNode(RoleCache, cell, node.Name, ports))
			}
		}
		addNodes(RoleCache, cell, options.Caches-l.countCaches(cell, false))
	}
	return err
}

func (l *layout) addNode(role string, cell int, host string, ports *portAllocator) (err error) {
	added := placement{Name: fmt.Sprintf("%s-%d", role, l.countNodes(role)+1), Role: role, Cell: cell, Host: host}
	if added.Address, err = ports.allocate(); err != nil {
		return err
	}
	if added.HTTPAddress, err = ports.allocate(); err != nil {
		return err
	}
	l.Nodes = append(l.Nodes, added)
	return nil
}

// findNode requires that the layout has name.
func (l *layout) findNode(name string) placement {
	return l.Nodes[slices.IndexFunc(l.Nodes, func(node placement) bool { return node.Name == name })]
}

// findGuest returns the cache in the process of the named store.
func (l *layout) findGuest(hostName string) (_ placement, isFound bool) {
	if index := slices.IndexFunc(l.Nodes, func(node placement) bool { return node.Host == hostName }); index >= 0 {
		return l.Nodes[index], true
	}
	return placement{}, false
}

// countCaches counts those of cell that run in a store's process, or else the others. Cell 0 stands for all.
func (l *layout) countCaches(cell int, hasHost bool) (count int) {
	for _, node := range l.Nodes {
		if node.Role == RoleCache && (cell == 0 || node.Cell == cell) && (node.Host != "") == hasHost {
			count++
		}
	}
	return count
}

// getAddresses returns the native addresses of the nodes with role in cell, oldest first.
func (l *layout) getAddresses(role string, cell int) (addresses []string) {
	for _, node := range l.Nodes {
		if node.Role == role && node.Cell == cell {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (l *layout) countNodes(role string) (count int) {
	for _, node := range l.Nodes {
		if node.Role == role {
			count++
		}
	}
	return count
}

func (l *layout) countCells() int {
	return slices.MaxFunc(l.Nodes, func(a, b placement) int { return a.Cell - b.Cell }).Cell
}

// writeJSON replaces the file at path atomically.
func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(append(content, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
