TOOLS := $(CURDIR)/bin/tools
GENERATORS := $(addprefix $(TOOLS)/,buf protoc-gen-go protoc-gen-go-vtproto protoc-gen-connect-go protoc-gen-knownfields)
# Every module that holds code. The tools module has only what builds and tests use.
MODULES := . $(patsubst %/go.mod,%,$(wildcard benchmarks/*/go.mod examples/*/go.mod))
PREVIOUS_VERSIONS := $(shell sed -n 's/^\tclusterversion.V\([0-9]*\): ".*/\1/p' test/release/release.go)
get_release_commit = $(shell sed -n 's/^\tclusterversion.V$(1): "\(.*\)",/\1/p' test/release/release.go)
SEEDS ?= 100000
# The race detector skips these packages, whose tests are slow and run on one goroutine.
SEQUENTIAL_PACKAGES := /(control/placement|control/splitpolicy|storage/page|test/fleet|test/simulation|test/scenarios|test/salvage)$$

# $(call run_in_modules,COMMAND) runs COMMAND in each module and stops at the first failure.
run_in_modules = set -e; for module in $(MODULES); do (cd $$module && $(1)); done

.PHONY: build test race lint breaking previous-schemas generate simulate tools clean

build:
	go build -o bin/zephyr ./cmd/zephyr

# The integration tests build the binary themselves, so the test cache cannot see all their inputs.
test:
	$(call run_in_modules,go test -count=1 ./...)

# GOFLAGS also reaches the binaries that the tests build, so whole nodes run under the detector.
race: export GOFLAGS += -race
race: export GORACE = halt_on_error=1
race:
	$(call run_in_modules,go test -count=1 -timeout=30m $$(go list ./... | grep -Ev '$(SEQUENTIAL_PACKAGES)'))

lint: $(TOOLS)/golangci-lint
	@files=$$(gofmt -l .); test -z "$$files" || { echo "gofmt would change: $$files"; exit 1; }
	$(call run_in_modules,go vet ./...)
	$(call run_in_modules,$(TOOLS)/golangci-lint run --config $(CURDIR)/.golangci.yml ./...)

bin/schemas-%.tar: test/release/release.go | $(TOOLS)/buf
	git archive --output $@ $(call get_release_commit,$*) buf.yaml proto

# Each earlier release must decode what this one sends and stores, and the public API must also keep its JSON names.
breaking: $(TOOLS)/buf $(PREVIOUS_VERSIONS:%=bin/schemas-%.tar)
	set -e; for version in $(PREVIOUS_VERSIONS); do \
		$(TOOLS)/buf breaking --against bin/schemas-$$version.tar; \
		$(TOOLS)/buf breaking --against bin/schemas-$$version.tar --path proto/zephyr/v1 --config '{"version":"v2","modules":[{"path":"proto"}],"breaking":{"use":["WIRE_JSON"]}}'; \
	done

# The simulation compares its messages before a finalization with these.
previous-schemas: $(TOOLS)/buf $(PREVIOUS_VERSIONS:%=bin/schemas-%.tar)
	set -e; for version in $(PREVIOUS_VERSIONS); do \
		$(TOOLS)/buf build bin/schemas-$$version.tar --exclude-source-info --as-file-descriptor-set -o test/simulation/testdata/schemas-$$version.binpb; \
	done

generate: $(GENERATORS)
	find gen \( -name '*.pb.go' -o -name '*.connect.go' \) -delete
	$(TOOLS)/buf generate
	$(TOOLS)/buf generate --template buf.gen.vtproto.yaml

simulate:
	go test ./test/simulation -count=1 -timeout=0 -seeds=$(SEEDS)

tools: $(GENERATORS) $(TOOLS)/golangci-lint

$(TOOLS)/buf: PACKAGE = github.com/bufbuild/buf/cmd/buf
$(TOOLS)/golangci-lint: PACKAGE = github.com/golangci/golangci-lint/v2/cmd/golangci-lint
$(TOOLS)/protoc-gen-connect-go: PACKAGE = connectrpc.com/connect/cmd/protoc-gen-connect-go
$(TOOLS)/protoc-gen-go: PACKAGE = google.golang.org/protobuf/cmd/protoc-gen-go
$(TOOLS)/protoc-gen-go-vtproto: PACKAGE = github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto
$(TOOLS)/protoc-gen-knownfields: PACKAGE = ./protoc-gen-knownfields
$(TOOLS)/protoc-gen-knownfields: tools/protoc-gen-knownfields/main.go

$(TOOLS)/%: tools/go.mod tools/go.sum
	go build -C tools -o $@ $(PACKAGE)
	@touch $@

clean:
	rm -rf bin
