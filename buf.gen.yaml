version: v2
plugins:
  - local: bin/tools/protoc-gen-go
    out: gen
    opt: paths=source_relative
  - local: bin/tools/protoc-gen-connect-go
    out: gen
    opt: paths=source_relative
  - local: bin/tools/protoc-gen-knownfields
    out: gen
    opt: paths=source_relative
