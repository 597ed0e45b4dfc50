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

# Neither Debian nor conda-forge has a package of it. Unoptimized, it would scan the licenses for 25 minutes of CPU time.
install_cargo_about() {
    PATH=$PWD/target/tools/bin:$PATH
    env --unset CARGO_TARGET_DIR CARGO_PROFILE_DEV_DEBUG=0 CARGO_PROFILE_DEV_OPT_LEVEL=1 \
        cargo install --quiet --locked --debug --features cli --root target/tools cargo-about@0.9.3
}

# build_portable_binary PROFILE OUTPUT_PATH [RUSTC_FLAG...]: builds a binary that contains no path of this machine.
# The flags apply to the binary's own crate, so a static and a dynamic binary share all other crates.
build_portable_binary() {
    local profile=$1 output_path=$2 target target_directory
    target=$(rustc --print host-tuple) target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
    # By default, `getrandom` looks up its function with `dlsym`, which fails in a static binary.
    local rust_flags=('--cfg=getrandom_backend="linux_getrandom"') c_flags=() user_flags mapping directory
    # Panic messages and assertions contain source paths.
    local mappings=("$PWD=wildgate" "$(rustc --print sysroot)=rust" "$target_directory=target")
    cargo fetch --locked --quiet
    for directory in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do mappings+=("$directory=crates.io"); done
    for mapping in "${mappings[@]}"; do
        rust_flags+=("--remap-path-prefix=$mapping")
        c_flags+=("-ffile-prefix-map=$mapping")
    done
    read -ra user_flags <<<"${RUSTFLAGS:-}"
    # `--target` keeps the flags from build scripts.
    CARGO_ENCODED_RUSTFLAGS=$(IFS=$'\x1f' && echo "${user_flags[*]}${user_flags:+$IFS}${rust_flags[*]}") \
        CC_SHELL_ESCAPED_FLAGS=1 TARGET_CFLAGS=${c_flags[*]@Q} HOST_CFLAGS=${c_flags[*]@Q} \
        cargo rustc --locked --profile "$profile" --target "$target" --package wildgate --bin wildgate -- "${@:3}"
    install -D "$target_directory/$target/${profile/#dev/debug}/wildgate" "$output_path"
}

# run_dotnet ARGUMENT...: it contacts no host, and leaves no build server running.
run_dotnet() {
    DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1 DOTNET_NOLOGO=1 DOTNET_LTTNG=0 \
        DOTNET_GENERATE_ASPNET_CERTIFICATE=false DOTNET_ADD_GLOBAL_TOOLS_TO_PATH=false \
        MSBUILDDISABLENODEREUSE=1 UseSharedCompilation=false dotnet "$@"
}
