package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zephyrline/zephyr/internal/backup/repository"
)

// These suffixes follow the name of a manifest, and name empty files. See [Job.Commit].
const claimSuffix, revocationSuffix = ".claim", ".revoked"

// catalog is one listing of the manifest directory. Its lists have names of manifests, oldest first.
type catalog struct {
	// manifests exist and are not revoked. These are the backups.
	manifests []string
	// claimed and revoked manifests need not exist.
	claimed, revoked []string
	// lastNumber is the highest backup number in any of the lists, or 0.
	lastNumber uint32
}

func readCatalog(ctx context.Context, files repository.Repository) (c catalog, err error) {
	sizes, err := files.List(ctx, manifestDirectory)
	if err != nil {
		return c, fmt.Errorf("list the backups: %w", err)
	}
	lists := map[string]*[]string{"": &c.manifests, claimSuffix: &c.claimed, revocationSuffix: &c.revoked}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if number, suffix := parseName(name); number != 0 && lists[suffix] != nil {
			*lists[suffix], c.lastNumber = append(*lists[suffix], strings.TrimSuffix(name, suffix)), number
		}
	}
	c.manifests = slices.DeleteFunc(c.manifests, func(name string) bool { return slices.Contains(c.revoked, name) })
	return c, nil
}

// selectNames returns those of names whose backup number is above lowerNumber and below upperNumber.
func selectNames(names []string, lowerNumber, upperNumber uint32) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		number := getBackupNumber(name)
		return number <= lowerNumber || number >= upperNumber
	})
}

// listNumbers returns the ascending numbers of the backups.
func (c catalog) listNumbers() (numbers []uint32) {
	for _, name := range c.manifests {
		numbers = append(numbers, getBackupNumber(name))
	}
	return slices.Compact(numbers)
}
