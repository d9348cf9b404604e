FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install -y busybox-static
WORKDIR /src
COPY . .
# For --version, if the source is neither a clone nor an archive.
ARG SOURCE_COMMIT=""
RUN mkdir -p .git/objects && RUSTFLAGS=-Ctarget-feature=+crt-static cargo install --locked \
    --path crates/quillpath --target "$(rustc --print host-tuple)" --root /built
RUN scripts/image-files /built/bin/quillpath /files

# scripts/release gives a folder in place of this stage.
FROM scratch AS files
COPY --from=build /files /

FROM scratch
COPY --from=files / /
USER 10001:10001
WORKDIR /data
ENV PATH=/usr/local/bin:/bin QUILLPATH_LOG_FORMAT=json XDG_STATE_HOME=/data
# A router's clients, every node's admin API, and links between nodes.
EXPOSE 8000 8001 8002
ENTRYPOINT ["quillpath"]
CMD ["--help"]
