# Builds and tests the packages. A version tag also attaches them to a draft release; nothing goes to a registry.
name: Release

on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

jobs:
  package:
    strategy:
      matrix:
        include:
          - { architecture: x64, runner: ubuntu-24.04 }
          - { architecture: arm64, runner: ubuntu-24.04-arm }
    runs-on: ${{ matrix.runner }}
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v6
      - uses: actions/setup-python@v6
        with:
          python-version: "3.11"
      - uses: actions/setup-node@v6
        with:
          node-version: "20"
      - name: Install Rust
        run: rustup toolchain install 1.95 --profile minimal && rustup default 1.95
      - name: Build the packages
        run: scripts/package
      - name: Check that the tag is the packages' version
        if: github.ref_type == 'tag'
        run: ls "dist/wildgate-${GITHUB_REF_NAME#v}"-*.whl
      # The image's test creates network namespaces, which needs root.
      - name: Install each package and run a network from it
        run: |
          source scripts/tools.sh
          install_python_tools
          sudo env "PATH=$PATH" WILDGATE_PACKAGE_DIR="$PWD/dist" .venv/bin/python -m pytest tests/packages
      - uses: actions/upload-artifact@v6
        with:
          name: packages-${{ matrix.architecture }}
          path: dist
          if-no-files-found: error

  draft-release:
    if: github.ref_type == 'tag'
    needs: package
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v7
      - name: Create the draft
        env:
          GH_TOKEN: ${{ github.token }}
          GH_REPO: ${{ github.repository }}
        run: |
          mkdir files
          mv packages-*/wildgate-* packages-x64/sdk-only/* files
          cd files
          sha256sum wildgate-* > SHA256SUMS
          gh release create "$GITHUB_REF_NAME" --draft --verify-tag --notes "See CHANGELOG.md." ./*
