// Package mutation runs the go command on this module with parts of its source replaced.
//
// A test that passes on a build with a safety rule removed does not test that rule. The
// replacement goes through `go build -overlay`, so the product needs no hook for it and the
// working tree is never modified.
package mutation

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Mutation replaces one piece of source text.
type Mutation struct {
	// Location is a package's directory, relative to the module root. "DIRECTORY:NAME" narrows it to
	// the functions and methods of that name. It names no file, so code can move within its package.
	Location string
	// Original must occur exactly once in Location, so that a mutation cannot silently go stale.
	Original    string
	Replacement string
}

// RunGo runs `go subcommand arguments...` in the module root with mutations applied, and returns
// the combined output. If go itself fails, the error is an *exec.ExitError.
func RunGo(ctx context.Context, mutations []Mutation, subcommand string, arguments ...string) ([]byte, error) {
	root, err := FindModuleRoot(ctx)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "zephyr-mutation-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeOverlay(root, directory, mutations)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "go", append([]string{subcommand, "-overlay", overlayPath}, arguments...)...)
	command.Dir = root
	return command.CombinedOutput()
}

// BuildBinary builds cmd/zephyr into outputPath with mutations applied.
func BuildBinary(ctx context.Context, outputPath string, mutations ...Mutation) error {
	if output, err := RunGo(ctx, mutations, "build", "-buildvcs=false", "-o", outputPath, "./cmd/zephyr"); err != nil {
		return fmt.Errorf("build zephyr: %w\n%s", err, output)
	}
	return nil
}

// FindModuleRoot returns the directory of the go.mod that governs the working directory.
func FindModuleRoot(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(output))), nil
}

// Check returns an error unless every mutation still applies to the source, and the result passes
// the type checker.
func Check(ctx context.Context, mutations ...Mutation) error {
	root, err := FindModuleRoot(ctx)
	if err != nil {
		return err
	}
	sources, err := applyMutations(root, mutations)
	if err != nil {
		return err
	}
	for path := range sources {
		if err := getTypeChecker().checkPackage(ctx, filepath.Dir(path), sources); err != nil {
			return err
		}
	}
	return nil
}

// writeOverlay writes the mutated files and their overlay file to directory.
func writeOverlay(root, directory string, mutations []Mutation) (overlayPath string, err error) {
	sources, err := applyMutations(root, mutations)
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
