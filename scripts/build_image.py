"""Writes an OCI image archive of the static binary: build_image.py BINARY NOTICES VERSION OUTPUT"""

import gzip
import hashlib
import io
import json
import platform
import sys
import tarfile
from pathlib import Path
from typing import Any, NamedTuple

ARCHITECTURES = {"x86_64": "amd64", "aarch64": "arm64"}
USER_ID = 65532
SECOND_NS = 10**9

CONTAINER_CONFIG = {
    "User": f"{USER_ID}:{USER_ID}",
    "Env": ["PATH=/usr/local/bin", "WILDGATE_DATA_DIR=/data/network"],
    "WorkingDir": "/data",
    "Entrypoint": ["/usr/local/bin/wildgate"],
    "Cmd": ["up", "--listen=0.0.0.0", "--port=8080", "--control-port=8081"],
    "ExposedPorts": {"8080/tcp": {}, "8081/tcp": {}},
    "Volumes": {"/data": {}},
    "Healthcheck": {
        "Test": ["CMD", "/usr/local/bin/wildgate", "status", "--wait=5s"],
        "Interval": 2 * SECOND_NS,
        "Timeout": 10 * SECOND_NS,
        "StartPeriod": 60 * SECOND_NS,
        "Retries": 30,
    },
}


class Entry(NamedTuple):
    """A file, or with no `content` a directory."""

    path: str
    content: bytes | None = None
    mode: int = 0o755
    owner_id: int = 0


def create_tar(entries: list[Entry]) -> bytes:
    """Has no timestamps, so that one binary gives one image."""
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w") as archive:
        for entry in entries:
            header = tarfile.TarInfo(entry.path)
            header.type = tarfile.DIRTYPE if entry.content is None else tarfile.REGTYPE
            header.size = len(entry.content or b"")
            header.mode = entry.mode
            header.uid = header.gid = entry.owner_id
            archive.addfile(header, io.BytesIO(entry.content or b""))
    return output.getvalue()


def create_root_file_system(binary: bytes, notices: bytes) -> bytes:
    license_text = (Path(__file__).parent.parent / "LICENSE").read_bytes()
    return create_tar(
        [
            Entry("LICENSE", license_text, 0o644),
            Entry("THIRD-PARTY-NOTICES.txt", notices, 0o644),
            # `docker run --user` and OpenShift select other users.
            Entry("data", mode=0o1777, owner_id=USER_ID),
            Entry("tmp", mode=0o1777),
            *map(Entry, ["usr", "usr/local", "usr/local/bin"]),
            Entry("usr/local/bin/wildgate", binary),
        ]
    )


def get_blob_path(content: bytes) -> str:
    return f"blobs/sha256/{hashlib.sha256(content).hexdigest()}"


def get_digest(content: bytes) -> str:
    return f"sha256:{hashlib.sha256(content).hexdigest()}"


def describe_blob(media_type: str, content: bytes) -> dict[str, Any]:
    return {"mediaType": f"application/vnd.oci.image.{media_type}", "digest": get_digest(content), "size": len(content)}


def encode_json(value: object) -> bytes:
    return json.dumps(value).encode()


def create_image(binary: bytes, notices: bytes, version: str) -> bytes:
    root_file_system = create_root_file_system(binary, notices)
    layer = gzip.compress(root_file_system, compresslevel=6, mtime=0)
    config = encode_json(
        {
            "architecture": ARCHITECTURES[platform.machine()],
            "os": "linux",
            "config": CONTAINER_CONFIG,
            "rootfs": {"type": "layers", "diff_ids": [get_digest(root_file_system)]},
        }
    )
    manifest = encode_json(
        {
            "schemaVersion": 2,
            "mediaType": "application/vnd.oci.image.manifest.v1+json",
            "config": describe_blob("config.v1+json", config),
            "layers": [describe_blob("layer.v1.tar+gzip", layer)],
        }
    )
    # With a registry-less name such as `wildgate`, a missing image would be pulled from a public registry.
    name = f"localhost/wildgate:{version}"
    annotations = {"io.containerd.image.name": name, "org.opencontainers.image.ref.name": name}
    index = {
        "schemaVersion": 2,
        "manifests": [describe_blob("manifest.v1+json", manifest) | {"annotations": annotations}],
    }
    # `docker load` reads manifest.json unless it uses containerd's image store.
    docker_manifest = [{"Config": get_blob_path(config), "RepoTags": [name], "Layers": [get_blob_path(layer)]}]
    files = {
        "oci-layout": encode_json({"imageLayoutVersion": "1.0.0"}),
        "index.json": encode_json(index),
        "manifest.json": encode_json(docker_manifest),
        **{get_blob_path(blob): blob for blob in (layer, config, manifest)},
    }
    directories = [Entry("blobs"), Entry("blobs/sha256")]
    return create_tar([*directories, *(Entry(path, content, 0o644) for path, content in files.items())])


if __name__ == "__main__":
    binary_path, notices_path, image_version, output_path = sys.argv[1:]
    image = create_image(Path(binary_path).read_bytes(), Path(notices_path).read_bytes(), image_version)
    Path(output_path).write_bytes(image)
