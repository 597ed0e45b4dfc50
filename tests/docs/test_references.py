"""Links and paths of documents lead to a file and a heading, and the tests that the documents name exist."""

import functools
import os
import re
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
OUTPUT_DIRECTORY = re.compile(r"target|node_modules|dist|bin|obj|corpus|__pycache__|\.(?!ci$|github$).*")
# A path from the repository's root to a page, as in a comment, a message or a help text.
PAGE_PATH = re.compile(r"(?<![\w/.(-])(?:docs|journal|crates|tests)/[\w/-]+\.md(?:#[\w-]+)?")
# A quoted path to any file or directory. The journal and the changelog may name those of earlier commits.
SOURCE_PATH = re.compile(r"`((?:crates|examples|scenarios|scripts|sdks|tests)/[\w/.-]+)`")


@functools.cache
def read_source_files() -> dict[Path, str]:
    texts = {}
    for directory, subdirectories, names in os.walk(REPOSITORY):
        subdirectories[:] = [name for name in subdirectories if not OUTPUT_DIRECTORY.fullmatch(name)]
        texts |= {Path(directory, name): Path(directory, name).read_text(errors="replace") for name in names}
    return texts


def list_pages() -> list[Path]:
    return [path for path in read_source_files() if path.suffix == ".md"]


def read_prose(path: Path) -> str:
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path: Path) -> list[str]:
    """As GitHub derives them from the headings."""
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    names = [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]
    return names + [f"{name}-{index}" for name in names for index in range(1, names.count(name))]


def is_link_valid(page: Path, link: str) -> bool:
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_links_have_a_target() -> None:
    broken_links = [
        f"{page.relative_to(REPOSITORY)}: {link}"
        for page in list_pages()
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))
        if not is_link_valid(page, link)
    ]
    assert not broken_links, "\n".join(broken_links)


def test_paths_of_pages_have_a_target() -> None:
    broken_paths = [
        f"{path.relative_to(REPOSITORY)}: {page_path}"
        for path, text in read_source_files().items()
        for page_path in PAGE_PATH.findall(text)
        if not is_link_valid(REPOSITORY / "README.md", page_path)
    ]
    assert not broken_paths, "\n".join(broken_paths)


def test_source_paths_in_the_manual_exist() -> None:
    broken_paths = [
        f"{page.relative_to(REPOSITORY)}: {source_path}"
        for page in list_pages()
        if page.relative_to(REPOSITORY).parts[0] not in ("journal", "CHANGELOG.md")
        for source_path in SOURCE_PATH.findall(read_prose(page))
        if not (REPOSITORY / source_path).exists() and not (page.parent / source_path).exists()
    ]
    assert not broken_paths, "\n".join(broken_paths)


def test_journal_index_lists_every_decision() -> None:
    index = (REPOSITORY / "journal/README.md").read_text()
    names = {path.name for path in REPOSITORY.glob("journal/*.md")} - {"README.md"}
    assert sorted(name for name in names if f"]({name})" not in index) == []


def test_listed_tests_exist() -> None:
    paths = [*REPOSITORY.glob("crates/**/*.rs"), *REPOSITORY.glob("tests/*/test_*.py")]
    function_names = {name for path in paths for name in re.findall(r"(?:fn|def) (\w+)", path.read_text())}
    listed_names = re.findall(r"`((?:[a-z0-9]+_){3,}[a-z0-9]+)`", (REPOSITORY / "tests/README.md").read_text())
    assert listed_names
    assert [name for name in listed_names if name not in function_names] == []
