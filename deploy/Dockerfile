# From the repository's root: docker build --file deploy/Dockerfile --tag listcast .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package listcast

FROM debian:bookworm-slim
RUN install --directory --owner 10001 --group 10001 --mode 700 /var/lib/listcast
COPY --from=build /source/target/release/listcast /usr/local/bin/
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 10001:10001
ENV LISTCAST_DATA_DIR=/var/lib/listcast/data \
    LISTCAST_SECRET_FILE=/etc/listcast/secret \
    LISTCAST_LISTEN=0.0.0.0:7400
VOLUME /var/lib/listcast
EXPOSE 7400/udp 7400/tcp
ENTRYPOINT ["listcast"]
# Unlike /dev/shm, /tmp outlasts a restart of the container.
CMD ["node", "--api=0.0.0.0:7400", "--runtime-dir=/tmp"]
