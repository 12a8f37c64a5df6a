package localcluster

import (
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
func (l *layout) grow(options *Options, ports *portAllocator) error {
	counts := map[string]int{RoleStore: options.Stores, RoleWitness: options.Witnesses, RoleCache: options.Caches}
	for cell := 1; cell <= options.Cells; cell++ {
		for _, role := range []string{RoleStore, RoleWitness, RoleCache} {
			for range counts[role] - len(l.getAddresses(role, cell)) {
				if _, err := l.addNode(role, cell, ports); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (l *layout) addNode(role string, cell int, ports *portAllocator) (added placement, err error) {
	added = placement{Name: fmt.Sprintf("%s-%d", role, l.countNodes(role)+1), Role: role, Cell: cell}
	if added.Address, err = ports.allocate(); err != nil {
		return added, err
	}
	if added.HTTPAddress, err = ports.allocate(); err != nil {
		return added, err
	}
	l.Nodes = append(l.Nodes, added)
	return added, nil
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
