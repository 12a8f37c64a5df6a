// Package docs checks that the documentation refers only to files, headings and code that exist.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern    = regexp.MustCompile("(?s)```.*?```")
	linkPattern         = regexp.MustCompile(`\[([^\]]+)\]\(([^):#\s]*)(?:#([^)]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern  = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)
	identifierPattern   = regexp.MustCompile("^`(?:\\w+\\.)?(\\w+)`$")
	knownBugTestPattern = regexp.MustCompile(`(?m)^func (TestKnownBug\w+)`)
	knownBugNamePattern = regexp.MustCompile("`(TestKnownBug\\w+)")
	pagePathPattern     = regexp.MustCompile(`\s((?:docs|journal|journal/bugs)/[\w-]+\.md)`)
)

func TestLinksResolve(t *testing.T) {
	for _, page := range findFiles(t, ".md") {
		for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
			text, target, anchor := link[1], page, link[3]
			if link[2] != "" {
				target = path.Join(path.Dir(page), link[2])
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s: link %s: %v", page, link[0], err)
				continue
			}
			if anchor != "" && !slices.Contains(listAnchors(t, target), anchor) {
				t.Errorf("%s: link %s: %s has no such heading", page, link[0], target)
			}
			identifier := identifierPattern.FindStringSubmatch(text)
			if identifier != nil && path.Ext(target) == ".go" && !hasDeclaration(readFile(t, target), identifier[1]) {
				t.Errorf("%s: link %s: %s does not declare %s", page, link[0], target, identifier[1])
			}
		}
	}
}

func TestCommentsNameExistingPages(t *testing.T) {
	for _, file := range findFiles(t, ".go", ".proto", ".yml", ".yaml") {
		for _, match := range pagePathPattern.FindAllStringSubmatch(readFile(t, file), -1) {
			_, err := fs.Stat(repository, match[1])
			assert.NoError(t, err, file)
		}
	}
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	const indexPath = "journal/README.md"
	index := readFile(t, indexPath)
	for _, entry := range findFiles(t, ".md") {
		target, isInJournal := strings.CutPrefix(entry, "journal/")
		if isInJournal && entry != indexPath && !strings.Contains(index, "("+target+")") {
			t.Errorf("%s has no link to %s", indexPath, entry)
		}
	}
}

func TestKnownIssuesNameEveryKnownBugTest(t *testing.T) {
	const pagePath = "docs/known-issues.md"
	var declared []string
	for _, file := range findFiles(t, ".go") {
		for _, match := range knownBugTestPattern.FindAllStringSubmatch(readFile(t, file), -1) {
			declared = append(declared, match[1])
		}
	}
	var prefixes []string
	for _, match := range knownBugNamePattern.FindAllStringSubmatch(readFile(t, pagePath), -1) {
		prefixes = append(prefixes, match[1])
		isDeclared := slices.ContainsFunc(declared, func(name string) bool { return strings.HasPrefix(name, match[1]) })
		assert.True(t, isDeclared, "%s names %s, which does not exist", pagePath, match[1])
	}
	for _, name := range declared {
		isListed := slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		assert.True(t, isListed, "%s does not name %s", pagePath, name)
	}
}

func TestReadmeListsExactlyTheKnownIssues(t *testing.T) {
	findTitles := func(pattern, file string) (titles []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(readFile(t, file), -1) {
			titles = append(titles, match[1])
		}
		return titles
	}
	expected := findTitles(`(?m)^### (.*)$`, "docs/known-issues.md")
	require.NotEmpty(t, expected)
	require.Equal(t, expected, findTitles(`(?m)^- \[(.*)\]\(docs/known-issues\.md#`, "README.md"))
}

func findFiles(t *testing.T, extensions ...string) []string {
	var files []string
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case slices.Contains(extensions, path.Ext(name)):
			files = append(files, name)
		}
		return nil
	}))
	require.NotEmpty(t, files)
	return files
}

func readFile(t *testing.T, name string) string {
	content, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return string(content)
}

// readProse returns page without its code blocks.
func readProse(t *testing.T, page string) string {
	return codeBlockPattern.ReplaceAllString(readFile(t, page), "")
}

// listAnchors returns the URL fragments that GitHub gives the headings of page.
func listAnchors(t *testing.T, page string) []string {
	var anchors []string
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, page), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func hasDeclaration(source, identifier string) bool {
	return regexp.MustCompile(`(?m)^(package|type|func|func \(.*?\)) ` + identifier + `\b`).MatchString(source)
}
