"""What each package with the binary contains."""

import io
import tarfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from conftest import REPOSITORY, find_package

EXPECTED_NOTICES = ["blst", "ed25519-dalek", "zstd-sys", "Apache License", "standard library", "GNU LESSER GENERAL"]


def read_files(name: str, content: bytes) -> Iterator[tuple[str, bytes]]:
    """Also reads the archives inside an archive."""
    if zipfile.is_zipfile(io.BytesIO(content)):
        with zipfile.ZipFile(io.BytesIO(content)) as wheel:
            yield from ((Path(path).name, wheel.read(path)) for path in wheel.namelist())
    elif content and tarfile.is_tarfile(io.BytesIO(content)):
        with tarfile.open(fileobj=io.BytesIO(content)) as archive:
            for member in archive:
                if file := archive.extractfile(member):
                    yield from read_files(Path(member.name).name, file.read())
    else:
        yield name, content


@pytest.mark.parametrize("pattern", ["*.whl", "*.tgz", "*.oci.tar"])
def test_binary_has_its_notices_and_no_path_of_the_build_machine(pattern: str) -> None:
    files = dict(read_files(pattern, find_package(pattern).read_bytes()))
    notices = files["THIRD-PARTY-NOTICES.txt"].decode()
    assert [text for text in EXPECTED_NOTICES if text not in notices] == []
    paths = [f"{REPOSITORY}/", "/.cargo/", "/.rustup/", "/registry/src/"]
    assert [path for path in paths if path.encode() in files["wildgate"]] == []
