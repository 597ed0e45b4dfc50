# Installs the development tools inside the checkout. Source it from the repository's root.

install_python_tools() {
    [[ -x .venv/bin/python ]] || python3 -m venv .venv
    # Dependency groups need pip 25.1.
    .venv/bin/python -m pip install --quiet "pip>=25.1"
    .venv/bin/python -m pip install --quiet --group dev --editable sdks/python
}

install_node_modules() {
    [[ node_modules/.package-lock.json -nt package-lock.json ]] ||
        npm ci --ignore-scripts --no-audit --no-fund --loglevel error
}

# Neither Debian nor conda-forge has a package of it. An unoptimized build is ready sooner.
install_cargo_about() {
    PATH=$PWD/target/tools/bin:$PATH
    env --unset CARGO_TARGET_DIR cargo install --quiet --locked --debug --features cli --root target/tools cargo-about@0.9.3
}
