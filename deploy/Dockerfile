# From the repository's root: docker build -f deploy/Dockerfile -t flotilla .

FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY Makefile go.mod go.sum ./
COPY cmd cmd
COPY internal internal
# SQLite is compiled in, so the build needs none of its packages, and the image only the C library.
RUN make build BINARY=/flotilla

FROM debian:bookworm-slim
RUN useradd --system --uid 10001 flotilla && install -d -o flotilla -m 0700 /var/lib/flotilla
# Backup to S3 needs the authorities' certificates, which this image lacks.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /flotilla /usr/local/bin/flotilla
COPY deploy/node.sh /usr/local/bin/flotilla-node
USER 10001
ENV FLOTILLA_DATA=/var/lib/flotilla FLOTILLA_HTTP=:8080 FLOTILLA_PEER=:7070
VOLUME /var/lib/flotilla
EXPOSE 8080 7070
ENTRYPOINT ["flotilla"]
CMD ["serve"]
