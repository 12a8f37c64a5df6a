package mutation

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// occurrence is the start of a mutation's original text in the file at path, whose content is source.
type occurrence struct {
	path, source string
	offset       int
}

// applyMutations returns the mutated source of each affected file, by absolute path.
func applyMutations(root string, mutations []Mutation) (map[string]string, error) {
	sources := map[string]string{}
	for _, mutation := range mutations {
		occurrences, err := findOccurrences(root, mutation, sources)
		if err != nil {
			return nil, err
		}
		if len(occurrences) != 1 {
			return nil, fmt.Errorf("%s has %d occurrences of %q, expected 1", mutation.Location, len(occurrences), mutation.Original)
		}
		o := occurrences[0]
		sources[o.path] = o.source[:o.offset] + mutation.Replacement + o.source[o.offset+len(mutation.Original):]
	}
	return sources, nil
}

// findOccurrences searches the product files of mutation.Location. The files in sources replace those on disk.
func findOccurrences(root string, mutation Mutation, sources map[string]string) ([]occurrence, error) {
	directory, functionName, _ := strings.Cut(mutation.Location, ":")
	paths, err := filepath.Glob(filepath.Join(root, directory, "*.go"))
	if err != nil {
		return nil, err
	}
	var occurrences []occurrence
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		source, isMutated := sources[path]
		if !isMutated {
			content, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			source = string(content)
		}
		offsets := findOffsets(source, mutation.Original)
		if functionName != "" && len(offsets) > 0 {
			file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
			if err != nil {
				return nil, err
			}
			offsets = slices.DeleteFunc(offsets, func(offset int) bool { return getFunctionName(file, offset) != functionName })
		}
		for _, offset := range offsets {
			occurrences = append(occurrences, occurrence{path: path, source: source, offset: offset})
		}
	}
	return occurrences, nil
}

// findOffsets returns the start of each occurrence of text in source. Occurrences do not overlap.
func findOffsets(source, text string) []int {
	var offsets []int
	offset := 0
	for part := range strings.SplitSeq(source, text) {
		offsets = append(offsets, offset+len(part))
		offset += len(part) + len(text)
	}
	return offsets[:len(offsets)-1]
}

// getFunctionName returns the name of the function or method that contains offset, or "".
func getFunctionName(file *ast.File, offset int) string {
	position := file.FileStart + token.Pos(offset)
	for _, declaration := range file.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Pos() <= position && position < function.End() {
			return function.Name.Name
		}
	}
	return ""
}
