FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
# For --version, if the source is neither a clone nor an archive.
ARG SOURCE_COMMIT
RUN mkdir -p .git/objects && cargo install --locked --path crates/quillpath --root /out

FROM debian:bookworm-slim
COPY --from=build /out/bin/quillpath /usr/local/bin/quillpath
# For a receiver of spans that speaks TLS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY LICENSE /usr/share/doc/quillpath/LICENSE
# The Helm chart copies the plug-in from here into vLLM's container.
COPY plugins/vllm/quillpath_vllm/*.py /opt/quillpath/python/quillpath_vllm/
RUN install -d -o 10001 -g 10001 /data
USER 10001:10001
WORKDIR /data
ENV QUILLPATH_LOG_FORMAT=json XDG_STATE_HOME=/data
# A router's clients, every node's admin API, and links between nodes.
EXPOSE 8000 8001 8002
ENTRYPOINT ["quillpath"]
CMD ["--help"]
