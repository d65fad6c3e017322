# The program alone, from `make release`:
#
#   podman build -t quillway .
#   podman run -v signer:/var/lib/quillway -p 7100:7100 quillway signer --config config.toml
#
# Keep a node's folder in a volume, and run `init` in that same volume: a vote journal that has been
# copied counts as lost. To reach anything by HTTPS, mount the host's /etc/ssl/certs too.
FROM scratch
ARG TARGETARCH
COPY dist/linux-${TARGETARCH}/quillway /usr/bin/quillway
# An image with no shell can make a folder for its user only by copying something into it.
COPY --chown=65532:65532 README.md /var/lib/quillway/
USER 65532:65532
ENV HOME=/var/lib/quillway TMPDIR=/var/lib/quillway PATH=/usr/bin
WORKDIR /var/lib/quillway
VOLUME /var/lib/quillway
ENTRYPOINT ["/usr/bin/quillway"]
CMD ["--help"]
