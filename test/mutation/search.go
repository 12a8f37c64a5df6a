package mutation

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// maxTailLines is how much output an error of FindFailure quotes.
const maxTailLines = 40

// failurePattern matches a failed top-level test, or the command with which a simulation names its failed seed.
var failurePattern = regexp.MustCompile(`^--- FAIL: (\w+)|replay: .* -run '(\w+)\$' -seeds 1 -first-seed (\d+)`)

// Failure names a failed test. The zero value means that none has failed.
type Failure struct {
	Test string
	// Seed is 0 unless the test has named one.
	Seed uint64
}

// TestBinary has the tests of one package.
type TestBinary struct{ path, packageDirectory string }

// BuildTests builds the tests of testPackage, a directory relative to the module root, into outputDirectory with mutations applied.
func BuildTests(ctx context.Context, outputDirectory, testPackage string, mutations ...Mutation) (TestBinary, error) {
	root, err := FindModuleRoot(ctx)
	if err != nil {
		return TestBinary{}, err
	}
	binary := TestBinary{filepath.Join(outputDirectory, "package.test"), filepath.Join(root, testPackage)}
	if output, err := RunGo(ctx, mutations, "test", "-c", "-vet=off", "-ldflags=-s -w", "-o", binary.path, "./"+testPackage); err != nil {
		return TestBinary{}, fmt.Errorf("build the tests of %s: %w\n%s", testPackage, err, output)
	}
	return binary, nil
}

// FindFailure runs b with arguments, and kills it at the first failure, because -test.failfast would still run all
// parallel tests. It returns an error if b neither passes nor names a failure before ctx ends.
func (b TestBinary) FindFailure(ctx context.Context, arguments ...string) (Failure, error) {
	temporaryDirectory, err := os.MkdirTemp("", "mutant-") // A killed test does not remove its files.
	if err != nil {
		return Failure{}, err
	}
	defer os.RemoveAll(temporaryDirectory)
	runContext, kill := context.WithCancel(ctx)
	defer kill()
	command := exec.CommandContext(runContext, b.path, append([]string{"-test.v"}, arguments...)...)
	command.Dir, command.Env = b.packageDirectory, append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := command.StdoutPipe()
	if err != nil {
		return Failure{}, err
	}
	command.Stderr = command.Stdout
	if err := command.Start(); err != nil {
		return Failure{}, err
	}
	var tail []string
	for reader := bufio.NewReader(output); err == nil; {
		var line string
		line, err = reader.ReadString('\n')
		if match := failurePattern.FindStringSubmatch(line); match != nil {
			kill()
			_ = command.Wait()                             // It reports the signal.
			seed, _ := strconv.ParseUint(match[3], 10, 64) // It is 0 without a seed.
			return Failure{match[1] + match[2], seed}, nil
		}
		tail = append(tail[max(0, len(tail)-maxTailLines):], line)
	}
	if err := command.Wait(); err != nil {
		return Failure{}, fmt.Errorf("the tests ended without a result: %w\n%s", errors.Join(ctx.Err(), err), strings.Join(tail, ""))
	}
	return Failure{}, nil
}
