#!/usr/bin/env bash
# The builds and static checks of scripts/test: steps.sh FUNCTION [ARGUMENT...]
set -euo pipefail
cd -P "$(dirname "$0")/../.."
source scripts/tools.sh
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
export CARGO_TERM_QUIET=true

build_typescript_sdk() {
    install_node_modules
    npm run --silent build
}

# The build also runs the analyzers, whose warnings are errors.
build_csharp() {
    if command -v dotnet >/dev/null; then
        run_dotnet build sdks/csharp --configuration Release --verbosity quiet
    fi
}

build_rust_tests() {
    cargo test --locked --workspace --no-run
}

# build_optimized_binary OUTPUT_PATH. It is linked dynamically, because some tests use LD_PRELOAD.
build_optimized_binary() {
    CARGO_TARGET_DIR=$target_directory/optimized build_portable_binary release "$1"
}

# build_packages OUTPUT_DIRECTORY. It reuses every library of build_optimized_binary.
build_packages() {
    rm -rf "$1"
    CARGO_TARGET_DIR=$target_directory/optimized scripts/package --profile release --output-dir "$1"
}

# build_earlier_release COMMIT OUTPUT_PATH. It only has to launch 4 validators, so it is not optimized.
build_earlier_release() {
    if [[ -x $2 ]] || ! git cat-file -e "$1" 2>/dev/null; then return; fi
    source_directory=$(mktemp --directory)
    trap 'rm -rf "$source_directory"' EXIT
    git archive "$1" | tar --extract --directory "$source_directory"
    (cd "$source_directory" && CARGO_PROFILE_RELEASE_OPT_LEVEL=0 CARGO_PROFILE_RELEASE_LTO=off \
        cargo build --locked --release --target-dir target)
    install -D "$source_directory/target/release/wildgate" "$2"
}

check_rust() {
    # In its own directory, so that the tests' build does not wait for its lock.
    export CARGO_TARGET_DIR=$target_directory/lint
    # Clippy still compiles macros, build scripts and C libraries.
    local options=(--all-targets --config 'profile.dev.package."*".opt-level=0')
    cargo fmt --all --check
    cargo clippy --locked --workspace "${options[@]}" -- -D warnings
    # fuzz/ is a workspace of its own. The copied lock file pins the product's dependency versions.
    cp Cargo.lock fuzz/
    cargo fmt --manifest-path fuzz/Cargo.toml --check
    cargo clippy --manifest-path fuzz/Cargo.toml --no-default-features "${options[@]}" -- -D warnings
    scripts/check-mutants --dry-run
}

check_python() {
    .venv/bin/ruff format --check
    .venv/bin/ruff check
    # Tests need no annotations. Each directory is checked by itself, because their module names repeat.
    local directory
    for directory in sdks/python scripts tests/conformance tests/history_check $(dirname examples/*/*.py | sort -u); do
        MYPYPATH=scripts/test_runner .venv/bin/mypy --exclude '(^|/)(test_[^/]*|conftest)\.py$' "$directory"
    done
}

check_typescript() {
    npm run --silent lint
}

check_csharp() {
    if command -v dotnet >/dev/null; then
        run_dotnet format sdks/csharp --verify-no-changes --no-restore
    else
        echo "skipped: the C# code is not checked, because dotnet is not on PATH"
    fi
}

check_workflows() {
    if command -v actionlint >/dev/null; then
        actionlint examples/ci/github-actions.yml .github/workflows/*.yml
    else
        echo "skipped: the GitHub workflows are not checked, because actionlint is not on PATH"
    fi
}

"$@"
