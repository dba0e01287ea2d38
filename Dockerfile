# The image of the `curlew` command: docker build --tag curlew:0.5.0 .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN CARGO_PROFILE_RELEASE_DEBUG=false cargo install --locked --path crates/curlew --root /output

FROM debian:bookworm-slim
# S3, login services and actions are reached over TLS.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
RUN useradd --uid 10001 --user-group --no-create-home curlew && install --directory --owner curlew --group curlew /var/lib/curlew
COPY --from=build /output/bin/curlew /usr/local/bin/
USER 10001:10001
EXPOSE 7400 7500
ENTRYPOINT ["curlew"]
CMD ["--help"]
