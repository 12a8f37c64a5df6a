# The fast codecs are five times the size of the messages' own code, so only the request path and bulk
# transfers have them. Administration and the controllers use package proto.
version: v2
inputs:
  - directory: proto
    exclude_paths:
      - proto/zephyr/v1/admin.proto
      - proto/zephyr/v1/backup.proto
      - proto/zephyr/wire/v1/control.proto
      - proto/zephyr/wire/v1/describe.proto
plugins:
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
