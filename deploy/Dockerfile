# Build from the repository root: docker build -f deploy/Dockerfile -t zephyr .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /zephyr ./cmd/zephyr && mkdir /empty

FROM scratch
COPY --from=build /zephyr /zephyr
COPY --from=build --chown=65532:65532 /empty /data
USER 65532:65532
WORKDIR /data
VOLUME /data
# The HTTP and native ports of a cache, a store and a witness.
EXPOSE 7400 7401 7401/udp 7410 7411 7420 7421 7421/udp
ENTRYPOINT ["/zephyr"]
CMD ["--help"]
