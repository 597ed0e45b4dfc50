"""The generated pages of docs/reference are those of the binary under test."""

from reference_pages import REFERENCE_DIRECTORY, render_pages


def test_generated_pages_are_current() -> None:
    for name, text in render_pages().items():
        assert (REFERENCE_DIRECTORY / name).read_text() == text, f"{name} is stale; run scripts/generate-references"
