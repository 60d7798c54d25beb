# One image for every role. BASE may be any Debian or Ubuntu whose python3 is 3.11 or later.
#   podman build --tag fleettune .
#   podman build --tag fleettune:gpu --build-arg EXTRAS=gpu .
ARG BASE=docker.io/library/debian:bookworm-slim

FROM ${BASE} AS runtime
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates python3 tini \
    && rm -rf /var/lib/apt/lists/*

FROM runtime AS build
ARG EXTRAS=server
RUN apt-get update && apt-get install --yes --no-install-recommends gcc libc6-dev python3-dev python3-venv
COPY pyproject.toml setup.py README.md LICENSE /source/
COPY src /source/src
# The install goes on if the kernels fail to compile, and the image must not.
RUN python3 -m venv /opt/fleettune \
    && /opt/fleettune/bin/pip install --no-cache-dir "/source[${EXTRAS}]" \
    && /opt/fleettune/bin/python -c "import fleettune.model.kernels._baseline"

FROM runtime
ARG EXTRAS=server
# Triton compiles its launchers as a split server starts.
RUN case "${EXTRAS}" in *gpu*) \
        apt-get update \
        && apt-get install --yes --no-install-recommends gcc libc6-dev python3-dev \
        && rm -rf /var/lib/apt/lists/* ;; \
    esac
COPY --from=build /opt/fleettune /opt/fleettune
RUN useradd --uid 10001 --create-home --home-dir /var/lib/fleettune fleettune
ENV PATH=/opt/fleettune/bin:/usr/bin:/bin
USER 10001
WORKDIR /var/lib/fleettune
# tini reaps a store node's orphans, and passes SIGTERM on.
ENTRYPOINT ["tini", "--", "fleettune"]
CMD ["--help"]
