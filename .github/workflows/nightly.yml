# Runs every test with a random seed, overflow checks and a disk, and the stages that a pull request leaves out.
# The fault tests also run on the packages' binary.
name: Nightly

on:
  schedule:
    - cron: "0 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  test:
    strategy:
      fail-fast: false
      matrix:
        stages: [rust, python typescript, csharp conformance, regressions, intermittent benchmarks]
        binary: [built]
        include:
          - { stages: python, binary: packaged }
          - { stages: regressions, binary: packaged }
    runs-on: ubuntu-24.04
    timeout-minutes: 300
    steps:
      - uses: actions/checkout@v6
        with:
          # One test builds an earlier release.
          fetch-depth: 0
      - uses: actions/setup-python@v6
        with:
          python-version: "3.11"
      - uses: actions/setup-node@v6
        with:
          node-version: "20"
      - name: Install Rust
        run: rustup toolchain install 1.95 --profile minimal && rustup default 1.95
      - name: Build the packages' binary
        if: matrix.binary == 'packaged'
        run: |
          scripts/package
          tar --extract --directory dist --file dist/wildgate-*-linux-x64.tgz package/bin/wildgate
          echo "BINARY_OPTION=--binary=dist/package/bin/wildgate" >> "$GITHUB_ENV"
      # The tests create namespaces and mounts, which needs root.
      - name: Run the tests
        run: sudo env "PATH=$PATH" "HOME=$HOME" .ci/run --nightly ${{ matrix.stages }} ${{ env.BINARY_OPTION }}
      - if: failure()
        uses: actions/upload-artifact@v6
        with:
          name: failures-${{ strategy.job-index }}
          path: target/test-results/failures
