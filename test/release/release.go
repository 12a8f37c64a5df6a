// Package release builds programs of earlier releases from the repository's history, for tests of a rolling upgrade.
package release

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/test/mutation"
)

// Commits has the release of each cluster version from clusterversion.Oldest up to, and without,
// clusterversion.Latest. The Makefile reads these lines.
var Commits = map[clusterversion.Version]string{
	clusterversion.V4: "4aa021f703cf943f12a87ce8d6210a8cd8eab27e",
	clusterversion.V5: "721eff7e4b8e0764adc8e695a9089c5c57165ba0",
}

// Build extracts the release of version into the empty directory, and returns the path of its zephyr binary.
func Build(ctx context.Context, version clusterversion.Version, directory string) (binaryPath string, err error) {
	root, err := mutation.FindModuleRoot(ctx)
	if err != nil {
		return "", err
	}
	archivePath := filepath.Join(directory, "source.tar")
	if err := runCommand(ctx, root, "git", "archive", "--output", archivePath, Commits[version], "go.mod", "go.sum", "client", "cmd", "gen", "internal", "workloads"); err != nil {
		return "", fmt.Errorf("the clone needs the commit of version %d: %w", version, err)
	}
	if err := runCommand(ctx, directory, "tar", "-xf", archivePath); err != nil {
		return "", err
	}
	return BuildProgram(ctx, directory, "./cmd/zephyr")
}

// BuildProgram compiles source, which is a package or a Go file, against the release that Build has extracted into directory.
func BuildProgram(ctx context.Context, directory, source string) (binaryPath string, err error) {
	binaryPath = filepath.Join(directory, "bin", filepath.Base(source))
	return binaryPath, runCommand(ctx, directory, "go", "build", "-buildvcs=false", "-o", binaryPath, source)
}

func runCommand(ctx context.Context, directory, name string, arguments ...string) error {
	command := exec.CommandContext(ctx, name, arguments...)
	// A data race in an earlier release cannot be fixed, so "make race" leaves it out.
	command.Dir, command.Env = directory, append(os.Environ(), "GOFLAGS=")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", command.Args, err, bytes.TrimSpace(output))
	}
	return nil
}
