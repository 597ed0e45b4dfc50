"""The manual's links lead to a file and a heading, and the tests that it names exist."""

import re
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
PAGES = sorted(path for pattern in ["*.md", "docs/*.md", "crates/*/*.md"] for path in REPOSITORY.glob(pattern))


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


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(REPOSITORY)))
def test_links_have_a_target(page: Path) -> None:
    links = re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))
    assert [link for link in links if not is_link_valid(page, link)] == []


def test_listed_tests_exist() -> None:
    sources = (path.read_text() for path in REPOSITORY.glob("crates/**/*.rs"))
    function_names = {name for source in sources for name in re.findall(r"fn (\w+)", source)}
    listed_names = re.findall(r"`((?:[a-z0-9]+_){3,}[a-z0-9]+)`", (REPOSITORY / "CONTRIBUTING.md").read_text())
    assert listed_names
    assert [name for name in listed_names if name not in function_names] == []
