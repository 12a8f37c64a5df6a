version: v2
plugins:
  - local: bin/tools/protoc-gen-go
    out: gen
    opt: paths=source_relative
  - local: bin/tools/protoc-gen-go-vtproto
    out: gen
    opt:
      - paths=source_relative
      - features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal+pool
      # These get ResetVT, which keeps the capacity of their lists for rpc.Decoder.
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.CheckRequest
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.CheckResponse
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.AnnounceRequest
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.Announcement
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.ReadResponse
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.WriteResponse
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.Command
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.ReadRequest
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.WriteRequest
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.Write
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.StoreBatch
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.RaftMessage
      - pool=github.com/zephyrline/zephyr/gen/zephyr/wire/v1.RaftEntry
  - local: bin/tools/protoc-gen-connect-go
    out: gen
    opt: paths=source_relative
