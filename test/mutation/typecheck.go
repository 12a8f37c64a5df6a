package mutation

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
)

// listedPackage is part of the output of `go list -json`.
type listedPackage struct {
	Dir, ImportPath string
	// Export is the path of the compiler's export data.
	Export  string
	GoFiles []string
}

// typeChecker checks mutated packages against the compiled form of their unmodified imports. That
// takes milliseconds, where building a mutant takes seconds.
type typeChecker struct {
	mutex    sync.Mutex
	fileSet  *token.FileSet
	importer types.Importer
	// byDirectory and exportPaths cover the packages that have been checked, and their dependencies.
	byDirectory map[string]listedPackage
	exportPaths map[string]string
}

var getTypeChecker = sync.OnceValue(func() *typeChecker {
	c := &typeChecker{fileSet: token.NewFileSet(), byDirectory: map[string]listedPackage{}, exportPaths: map[string]string{}}
	c.importer = importer.ForCompiler(c.fileSet, "gc", func(path string) (io.ReadCloser, error) { return os.Open(c.exportPaths[path]) })
	return c
})

// checkPackage returns the first error in the package of directory, with the files in sources replaced.
func (c *typeChecker) checkPackage(ctx context.Context, directory string, sources map[string]string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isListed := c.byDirectory[directory]; !isListed {
		if err := c.listPackages(ctx, directory); err != nil {
			return err
		}
	}
	listed := c.byDirectory[directory]
	var files []*ast.File
	for _, name := range listed.GoFiles {
		path := filepath.Join(directory, name)
		var source any
		if mutated, isMutated := sources[path]; isMutated {
			source = mutated
		}
		file, err := parser.ParseFile(c.fileSet, path, source, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	_, err := (&types.Config{Importer: c.importer}).Check(listed.ImportPath, c.fileSet, files, nil)
	return err
}

func (c *typeChecker) listPackages(ctx context.Context, directory string) error {
	command := exec.CommandContext(ctx, "go", "list", "-export", "-deps", "-json=Dir,ImportPath,Export,GoFiles")
	command.Dir, command.Stderr = directory, os.Stderr
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("go list in %s: %w", directory, err)
	}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		if err := decoder.Decode(&listed); err != nil {
			return err
		}
		c.byDirectory[listed.Dir], c.exportPaths[listed.ImportPath] = listed, listed.Export
	}
	return nil
}
